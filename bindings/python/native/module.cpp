// pagepool._native: the calls that the typed classes in pagepool/ are made of.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "batch.h"

namespace pagepool::python {
namespace {

namespace py = pybind11;
using WithoutGil = py::call_guard<py::gil_scoped_release>;

/// Leaving the pool waits for the network, and happens wherever Python drops the last reference.
struct CloseWithoutGil {
  void operator()(Client* client) const {
    const py::gil_scoped_release released;
    delete client;
  }
};
using ClientHolder = std::unique_ptr<Client, CloseWithoutGil>;

ClientHolder connect(std::string config, std::string name, int64_t timeout_us, int64_t directory_timeout_us,
                     size_t max_in_flight) {
  const py::gil_scoped_release released;
  return ClientHolder(new Client({.config = std::move(config),
                                  .name = std::move(name),
                                  .timeout = std::chrono::microseconds(timeout_us),
                                  .directory_timeout = std::chrono::ceil<std::chrono::milliseconds>(
                                      std::chrono::microseconds(directory_timeout_us)),
                                  .max_in_flight = max_in_flight}));
}

void raise_as_python(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    const py::object type =
        py::module_::import("pagepool._errors").attr("BY_STATUS")[to_string(error.status())];
    PyErr_Format(type.ptr(), "%s", error.what());
  }
}

/// A method that lists one thing about each request of a batch.
template <typename Get>
auto each(Get get) {
  return [get](const Batch& batch) {
    py::list values(batch.requests().size());
    size_t index = 0;
    for (const Request& request : batch.requests()) values[index++] = std::invoke(get, request);
    return values;
  };
}

void declare_batch(py::module_& module) {
  py::enum_<Operation>(module, "Operation")
      .value("read", Operation::read)
      .value("write", Operation::write)
      .value("write_if", Operation::write_if)
      .value("fetch_add", Operation::fetch_add);

  const auto make = [](Operation operation, const Region& region, const std::vector<uint64_t>& pages,
                       const py::object& buffer, const std::vector<uint64_t>& operands, uint32_t offset,
                       int64_t timeout_us) {
    const Request model{.operation = operation,
                        .region = region.id,
                        .offset = offset,
                        .timeout = std::chrono::microseconds(timeout_us)};
    return Batch(model, pages, operands, buffer);
  };
  // Without noconvert(), 1.5 in a NumPy array would be taken for page 1.
  py::class_<Batch>(module, "Batch")
      .def(py::init(make), py::arg("operation"), py::arg("region"), py::arg("pages").noconvert(),
           py::arg("buffer"), py::arg("operands").noconvert(), py::arg("offset").noconvert(),
           py::arg("timeout_us"))
      .def("run", &Batch::run)
      .def("pages", each(&Request::page))
      .def("versions", each(&Request::version))
      .def("previous", each(&Request::previous))
      .def("doubts", each(&Request::in_doubt))
      .def("resolvable", each(&Request::resolvable))
      .def("statuses", each([](const Request& request) { return to_string(request.status); }));
}

void declare_client(py::module_& module) {
  py::class_<Region>(module, "Region")
      .def_readonly("name", &Region::name)
      .def_readonly("pages", &Region::pages);

  py::class_<Client, ClientHolder>(module, "Client")
      .def(py::init(&connect))
      .def("create_region", &Client::create_region, WithoutGil())
      .def("open_region", &Client::open_region, WithoutGil())
      .def("drop_region", &Client::drop_region, WithoutGil())
      .def("list_regions", &Client::list_regions, WithoutGil())
      .def("renew", &Client::renew, WithoutGil())
      .def("id", &Client::id, WithoutGil());
}

}  // namespace
}  // namespace pagepool::python

PYBIND11_MODULE(_native, module) {
  pybind11::register_local_exception_translator(pagepool::python::raise_as_python);
  module.attr("PAGE_SIZE") = pagepool::kPageSize;
  pagepool::python::declare_client(module);
  pagepool::python::declare_batch(module);
}
