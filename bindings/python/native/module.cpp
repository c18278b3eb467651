// pagepool._native: the calls that the typed classes in pagepool/ are made of.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "batch.h"
#include "buffer.h"
#include "copies.h"
#include "numbers.h"
#include "tables.h"
#include "without_gil.h"

namespace pagepool::python {
namespace {

namespace py = pybind11;
using Waits = py::call_guard<Waiting>;

using ClientHolder = Holder<Client>;

ClientHolder connect(std::string config, std::string name, int64_t timeout_us, int64_t directory_timeout_us,
                     size_t max_in_flight, std::string job, const std::optional<AncestryTuple>& ancestry) {
  const Waiting waiting;
  const Options options{.config = std::move(config),
                        .name = std::move(name),
                        .timeout = std::chrono::microseconds(timeout_us),
                        .directory_timeout = std::chrono::ceil<std::chrono::milliseconds>(
                            std::chrono::microseconds(directory_timeout_us)),
                        .max_in_flight = max_in_flight,
                        .context = context_for(ancestry),
                        .job = std::move(job)};
  return ClientHolder(new Client(options));
}

void raise_as_python(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    if (PyErr_Occurred() != nullptr) return;  // A signal's handler raised that, and so ended the call.
    const py::object type =
        py::module_::import("pagepool._errors").attr("BY_STATUS")[to_string(error.status())];
    const auto message = py::reinterpret_steal<py::object>(PyUnicode_FromFormat("%s", error.what()));
    if (message) PyErr_SetObject(type.ptr(), message.ptr());
  }
}

Meaning meaning_of_operand(Operation operation) {
  if (operation == Operation::write_if) return Meaning::kPlace;
  return operation == Operation::fetch_add || operation == Operation::tally ? Meaning::kAddend
                                                                            : Meaning::kWord;
}

Batch make_batch(Operation operation, const Region& region, const py::object& pages, const py::object& buffer,
                 const py::object& operands, const py::object& offsets, int64_t timeout_us) {
  const Request model{
      .operation = operation, .region = region.id, .timeout = std::chrono::microseconds(timeout_us)};
  Batch::Columns columns{page_numbers(pages, region.pages)};
  columns.offsets = one_or_each(offsets, columns.pages.size(), Meaning::kPlace);
  columns.operands = one_or_each(operands, columns.pages.size(), meaning_of_operand(operation));
  return {model, columns, buffer};
}

Batch make_batch_of_bytes(Operation operation, const Region& region, const py::object& offset,
                          const py::object& buffer, int64_t timeout_us) {
  return {{.operation = operation, .region = region.id, .timeout = std::chrono::microseconds(timeout_us)},
          whole_number(offset),
          buffer};
}

/// A method that lists one thing about each request of a batch.
template <typename Get>
auto each(Get get) {
  return [get](const Batch& batch) {
    // Not pybind11's own list, which turns a MemoryError into a RuntimeError.
    auto values = py::reinterpret_steal<py::list>(PyList_New(std::ssize(batch.requests())));
    if (!values) throw py::error_already_set();
    size_t index = 0;
    for (const Request& request : batch.requests()) values[index++] = std::invoke(get, request);
    return values;
  };
}

template <typename Test>
auto any(Test test) {
  return [test](const Batch& batch) { return std::ranges::any_of(batch.requests(), test); };
}

void declare_batch(py::module_& module) {
  py::enum_<Operation>(module, "Operation")
      .value("read", Operation::read)
      .value("write", Operation::write)
      .value("write_if", Operation::write_if)
      .value("fetch_add", Operation::fetch_add)
      .value("read_range", Operation::read_range)
      .value("write_range", Operation::write_range)
      .value("compare_swap", Operation::compare_swap)
      .value("fetch_or", Operation::fetch_or)
      .value("fetch_min", Operation::fetch_min)
      .value("fetch_max", Operation::fetch_max)
      .value("tally", Operation::tally);

  py::class_<Batch>(module, "Batch")
      .def(py::init(&make_batch))
      .def_static("of_bytes", &make_batch_of_bytes)
      .def("run", &Batch::run)
      .def("explain", [](const Batch& batch, const Client& client,
                         size_t index) { return client.explain(batch.requests().at(index)); })
      .def("versions", each(&Request::version))
      .def("previous", each(&Request::previous))
      .def("successes", each(&Request::ok))
      .def("in_doubt", any(&Request::in_doubt))
      .def("may_have_landed", any([](const Request& request) {
             const bool reads =
                 request.operation == Operation::read || request.operation == Operation::read_range;
             return request.in_doubt || (request.ok() && !reads);
           }))
      .def("resolvable", any(&Request::resolvable))
      .def("statuses", each([](const Request& request) { return to_string(request.status); }));
}

/// For one call on this thread. It borrows `progress`, so that it can be copied without the GIL.
CheckpointOptions make_checkpoint_options(py::handle part, py::handle parts, int64_t timeout_us,
                                          py::handle progress) {
  const auto narrowed = [](py::handle number) {
    return static_cast<uint32_t>(std::min<uint64_t>(whole_number(number), UINT32_MAX));
  };
  // Taking the GIL can take 5 ms if another thread is computing, which is too long for each MiB.
  auto report = [progress, thread = PyThreadState_Get(), due = std::chrono::steady_clock::time_point{}](
                    uint64_t done, uint64_t total) mutable {
    const auto now = std::chrono::steady_clock::now();
    if (now < due && done < total) return;
    due = now + std::chrono::milliseconds(100);
    const WithGil held(thread);
    if (PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0) throw py::error_already_set();
    if (!progress.is_none()) progress(done, total);
  };
  return {narrowed(part), narrowed(parts), std::chrono::microseconds(timeout_us), report};
}

void declare_checkpoints(py::module_& module) {
  py::class_<CheckpointOptions>(module, "CheckpointOptions")
      .def(py::init(&make_checkpoint_options), py::keep_alive<1, 5>());
  py::class_<CheckpointResult>(module, "CheckpointResult")
      .def_readonly("complete", &CheckpointResult::complete)
      .def_readonly("pages", &CheckpointResult::pages)
      .def_readonly("written", &CheckpointResult::written)
      .def_readonly("copied", &CheckpointResult::copied);
  module.def("verify_checkpoint", &verify_checkpoint, Waits());
}

void declare_client(py::module_& module) {
  py::class_<Region>(module, "Region")
      .def(py::init<uint32_t, uint64_t, std::string>())
      .def_property_readonly("name", [](const Region& region) { return py::bytes(region.name); })
      .def_readonly("id", &Region::id)
      .def_readonly("pages", &Region::pages);

  py::class_<Client, ClientHolder>(module, "Client")
      .def(py::init(&connect))
      .def("ancestry", &ancestry_tuple_of<Client>)
      .def("create_region", &Client::create_region, Waits())
      .def("open_region", &Client::open_region, Waits())
      .def("grow", &Client::grow, Waits())
      .def("seal", &Client::seal, Waits())
      .def(
          "set_expiry",
          [](Client& client, const Region& region, int64_t seconds) {
            client.set_expiry(region, std::chrono::seconds(seconds));
          },
          Waits())
      .def("take_over_name", &Client::take_over_name, Waits())
      .def("limit_cache", &Client::limit_cache, Waits())
      .def("drop_region", &Client::drop_region, Waits())
      .def("list_regions", &Client::list_regions, Waits())
      .def("checkpoint", &Client::checkpoint, Waits())
      .def("replace_checkpoint", &Client::replace_checkpoint, Waits())
      .def("restore", &Client::restore, Waits())
      .def("renew", &Client::renew, Waits())
      .def("id", &Client::id, Waits());
}

}  // namespace
}  // namespace pagepool::python

PYBIND11_MODULE(_native, module) {
  pybind11::register_local_exception_translator(pagepool::python::raise_as_python);
  module.attr("PAGE_SIZE") = pagepool::kPageSize;
  pagepool::python::declare_checkpoints(module);
  pagepool::python::declare_client(module);
  pagepool::python::declare_batch(module);
  // With `args`, every version of pybind11 holds the target in one tuple.
  module.def("refuse_temporary", [](const pybind11::args& given) {
    for (const pybind11::handle target : given) pagepool::python::refuse_temporary(target);
  });
  pagepool::python::declare_tables(module);
}
