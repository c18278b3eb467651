#pragma once

#include <Python.h>
#include <unistd.h>

namespace pagepool::python {

/// Once the interpreter is exiting, it ends a daemon thread that asks for the GIL by unwinding its stack.
/// That would abort the process from a destructor, and free objects without the GIL further up, so the thread
/// sleeps until the process is gone.
inline void take_gil(PyThreadState* state) {
  try {
    PyEval_RestoreThread(state);
  } catch (...) {
    for (;;) pause();
  }
}

/// Releases the GIL for as long as it lives.
class WithoutGil {
 public:
  WithoutGil() = default;
  ~WithoutGil() { take_gil(state_); }
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

/// Takes it back for a while, inside a WithoutGil. `state` is the calling thread's.
class WithGil {
 public:
  explicit WithGil(PyThreadState* state) { take_gil(state); }
  ~WithGil() { PyEval_SaveThread(); }
  WithGil(const WithGil&) = delete;
  WithGil& operator=(const WithGil&) = delete;
};

}  // namespace pagepool::python
