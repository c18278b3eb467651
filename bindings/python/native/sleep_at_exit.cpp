// An interpreter that is exiting ends a daemon thread that asks for the GIL, by unwinding its stack. That
// would abort the process from a destructor, and free objects without the GIL further up. So the linker sends
// this module's calls of the functions below, pybind11's too, through a wrapper in which such a thread sleeps
// until the process is gone. CMakeLists.txt reads their names from here.
#include <Python.h>
#include <unistd.h>

namespace {

/// Not by `catch (...)`, which aborts if the thread is already handling an exception.
template <typename Call>
auto or_sleep_at_exit(Call call) {
  struct Sleeper {
    bool has_returned = false;
    ~Sleeper() {
      while (!has_returned) pause();
    }
  } sleeper;
  const auto result = call();
  sleeper.has_returned = true;
  return result;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses)
#define WRAP(name, Result, parameters, arguments)                     \
  extern "C" decltype(name) __real_##name, __wrap_##name;             \
  extern "C" Result __wrap_##name parameters {                        \
    return or_sleep_at_exit([&] { return __real_##name arguments; }); \
  }
#define WRAP_VOID(name, parameters, arguments)            \
  extern "C" decltype(name) __real_##name, __wrap_##name; \
  extern "C" void __wrap_##name parameters {              \
    or_sleep_at_exit([&] {                                \
      __real_##name arguments;                            \
      return true;                                        \
    });                                                   \
  }
// NOLINTEND(bugprone-macro-parentheses)

using Object = PyObject*;

WRAP_VOID(PyEval_RestoreThread, (PyThreadState * state), (state))

// These may run the program's methods.
WRAP(PyImport_ImportModule, Object, (const char* name), (name))
WRAP(PyIter_Next, Object, (Object iterator), (iterator))
WRAP(PyLong_AsLong, long, (Object number), (number))
WRAP(PyNumber_Index, Object, (Object number), (number))
WRAP(PyNumber_Long, Object, (Object number), (number))
WRAP(PyObject_CallObject, Object, (Object function, Object arguments), (function, arguments))
WRAP(PyObject_GetAttrString, Object, (Object object, const char* name), (object, name))
WRAP(PyObject_GetBuffer, int, (Object object, Py_buffer* view, int flags), (object, view, flags))
WRAP(PyObject_GetItem, Object, (Object object, Object key), (object, key))
WRAP(PyObject_GetIter, Object, (Object object), (object))
WRAP(PyObject_HasAttrString, int, (Object object, const char* name), (object, name))
WRAP(PyObject_IsInstance, int, (Object object, Object type), (object, type))
WRAP(PyObject_IsTrue, int, (Object object), (object))
WRAP(PyObject_LengthHint, Py_ssize_t, (Object object, Py_ssize_t otherwise), (object, otherwise))
WRAP(PyObject_Repr, Object, (Object object), (object))
WRAP(PyObject_Size, Py_ssize_t, (Object object), (object))
WRAP(PyObject_Str, Object, (Object object), (object))
WRAP(PySequence_Tuple, Object, (Object object), (object))

// These may free its objects.
WRAP_VOID(_Py_Dealloc, (Object object), (object))
WRAP_VOID(PyBuffer_Release, (Py_buffer * view), (view))
WRAP_VOID(PyErr_Clear, (), ())
WRAP_VOID(PyErr_Restore, (Object type, Object value, Object trace), (type, value, trace))

// These may start the garbage collector.
WRAP(PyErr_CheckSignals, int, (), ())
WRAP_VOID(PyErr_NormalizeException, (Object * type, Object* value, Object* trace), (type, value, trace))
WRAP_VOID(PyErr_SetObject, (Object type, Object value), (type, value))
WRAP_VOID(PyErr_SetString, (Object type, const char* message), (type, message))
WRAP(PyList_New, Object, (Py_ssize_t size), (size))
WRAP(PyTuple_New, Object, (Py_ssize_t size), (size))
