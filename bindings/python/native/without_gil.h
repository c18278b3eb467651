#pragma once

#include <pybind11/pybind11.h>

#include <exception>
#include <optional>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// Releases the GIL for as long as it lives.
class WithoutGil {
 public:
  WithoutGil() = default;
  ~WithoutGil() { PyEval_RestoreThread(state_); }
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

/// Leaving the pool waits for the network, and happens wherever Python drops the last reference.
struct DeleteWithoutGil {
  template <typename Held>
  void operator()(Held* held) const {
    const WithoutGil released;
    delete held;
  }
};
template <typename Held>
using Holder = std::unique_ptr<Held, DeleteWithoutGil>;

/// Takes it back for a while, inside a WithoutGil. `state` is the calling thread's.
class WithGil {
 public:
  explicit WithGil(PyThreadState* state) { PyEval_RestoreThread(state); }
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
