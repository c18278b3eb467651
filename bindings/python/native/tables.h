#pragma once

#include <pybind11/pybind11.h>

namespace pagepool::python {

void declare_tables(pybind11::module_& module);

}  // namespace pagepool::python
