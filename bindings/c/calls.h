// What every call from C does with its arguments and its failures.
#pragma once

#include <fmt/core.h>

#include "pagepool/pagepool.h"
#include "pagepool/pagepool.hpp"
#include "unfinished_writes.h"

struct pagepool_client : pagepool::Client {
  using Client::Client;

  /// Shared, since completions may run after this part of the client has gone.
  std::shared_ptr<pagepool::c::UnfinishedWrites> unfinished_writes =
      std::make_shared<pagepool::c::UnfinishedWrites>();
};

namespace pagepool::c {

/// Keeps the cause for pagepool_last_error().
pagepool_status fail(Status status, std::string_view cause);

/// `given` may be null.
Options options_from(const pagepool_options* given);

/// Runs `call` and turns what it throws into a status. Only the unwinding of a cancelled thread passes.
template <typename Call>
pagepool_status guarded(const Call& call) {
  try {
    call();
    return PAGEPOOL_OK;
  } catch (const Error& error) {
    return fail(error.status(), error.what());
  } catch (const std::bad_alloc&) {
    return fail(Status::no_space, "this process is out of memory");
  } catch (const std::exception& error) {
    return fail(Status::invalid, error.what());
  }
}

template <typename Pointer>
Pointer required(Pointer pointer, const char* name) {
  if (pointer == nullptr) throw Error(Status::invalid, fmt::format("{} is NULL", name));
  return pointer;
}

}  // namespace pagepool::c
