#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <exception>
#include <optional>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// Once the interpreter is exiting, it ends a daemon thread that asks for the GIL by unwinding its stack.
/// That would abort the process from a destructor, and free objects without the GIL further up, so the thread
/// sleeps until the process is gone. `call` is a function of Python's C interface that may wait for the GIL.
template <typename Call, typename... Arguments>
auto or_sleep_at_exit(Call call, Arguments... arguments) {
  try {
    return call(arguments...);
  } catch (...) {
    for (;;) pause();
  }
}

inline void take_gil(PyThreadState* state) { or_sleep_at_exit(PyEval_RestoreThread, state); }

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

/// Releases the GIL for a call that waits, and runs Python's signal handlers meanwhile. One that raises ends
/// the call, and its exception stays set. So it is raised in place of the call's result or Error.
class Waiting {
 public:
  Waiting() = default;
  ~Waiting() noexcept(false) {
    released_.reset();
    if (std::uncaught_exceptions() == 0 && PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;

 private:
  InterruptCheck check_{[thread = PyThreadState_Get()] {
    const WithGil held(thread);
    return PyErr_CheckSignals() != 0;
  }};
  std::optional<WithoutGil> released_{std::in_place};
};

}  // namespace pagepool::python
