// Whatever looks at a program's object may run the program's code, where the interpreter's exit can end the
// thread. So these stand in for pybind11's own, which would then free objects without the GIL.
#pragma once

#include <string>

#include "without_gil.h"

namespace pagepool::python {

/// `call` is a function of Python's C interface that returns a new reference.
template <typename Call, typename... Arguments>
pybind11::object result_of(Call call, Arguments... arguments) {
  auto result = pybind11::reinterpret_steal<pybind11::object>(or_sleep_at_exit(call, arguments...));
  if (!result) throw pybind11::error_already_set();
  return result;
}

inline bool has_attribute(pybind11::handle object, const char* name) {
  return or_sleep_at_exit(PyObject_HasAttrString, object.ptr(), name) == 1;
}

inline pybind11::object attribute_of(pybind11::handle object, const char* name) {
  return result_of(PyObject_GetAttrString, object.ptr(), name);
}

/// With no argument, or with one.
inline pybind11::object call_method(pybind11::handle object, const char* name,
                                    pybind11::handle argument = {}) {
  const pybind11::object method = attribute_of(object, name);
  return result_of(PyObject_CallFunctionObjArgs, method.ptr(), argument.ptr(),
                   static_cast<PyObject*>(nullptr));
}

inline pybind11::object call_numpy(const char* name, pybind11::handle argument) {
  return call_method(result_of(PyImport_ImportModule, "numpy"), name, argument);
}

inline std::string repr_of(pybind11::handle object) {
  return pybind11::str(result_of(PyObject_Repr, object.ptr()));
}

inline bool is_iterable(pybind11::handle object) {
  const auto iterator =
      pybind11::reinterpret_steal<pybind11::object>(or_sleep_at_exit(PyObject_GetIter, object.ptr()));
  if (!iterator) PyErr_Clear();
  return static_cast<bool>(iterator);
}

}  // namespace pagepool::python
