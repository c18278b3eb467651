#pragma once

#include <Python.h>
#include <unistd.h>

namespace pagepool::python {

/// Releases the GIL for as long as it lives.
class WithoutGil {
 public:
  WithoutGil() = default;
  /// Once the interpreter is exiting, it ends a daemon thread that asks for the GIL by unwinding its stack.
  /// That would abort the process from here, and free objects without the GIL further up, so the thread
  /// sleeps until the process is gone.
  ~WithoutGil() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      for (;;) pause();
    }
  }
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

}  // namespace pagepool::python
