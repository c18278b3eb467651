// NumPy's arrays of records.
#pragma once

#include <pybind11/pybind11.h>

namespace pagepool::python {

/// Throws `invalid` if `object` has records with bytes that are neither a field's nor alignment. A view of
/// some fields keeps the others so, and its buffer includes them.
void refuse_hidden_fields(pybind11::handle object);

}  // namespace pagepool::python
