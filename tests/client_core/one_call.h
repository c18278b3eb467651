#pragma once

#include <set>

#include "client_core/outcomes.h"

namespace pagepool {

/// The Gate of a call that is never run again: it shuts each page on which a request has failed.
class OneCall final : public Gate {
 public:
  [[nodiscard]] uint64_t number_of(const Request& /*request*/) const override { return 0; }
  [[nodiscard]] Status on_turn(const Request& request) override {
    return failed.contains({request.region, request.page}) ? Status::retry : Status::ok;
  }
  void on_ended(Request& request) override {
    if (can_be_finished(request)) failed.emplace(request.region, request.page);
  }

  std::set<std::pair<uint32_t, uint64_t>> failed;
};

}  // namespace pagepool
