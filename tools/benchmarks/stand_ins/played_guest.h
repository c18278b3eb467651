#pragma once

#include "client_core/pool_connection.h"
#include "trunks.h"

namespace pagepool::stand_ins {

/// A process of a job. It connects, opens a region, and then only keeps its lease.
class Guest final : public Machine {
 public:
  enum class Step : uint8_t { kJoining, kOpening, kRunning, kFailed, kGone };

  Guest(Trunks& trunks, Endpoint& endpoint, const Settings& settings, ClientProfile profile,
        std::string region)
      : node(trunks, endpoint),
        connection_(node, settings, std::move(profile), user_),
        region_(std::move(region)) {
    node.machine = this;
    node.touch();
    connection_.renew(clock_now());
  }

  void leave(Step why, Instant now) {
    if (step >= Step::kFailed) return;
    step = why;
    connection_.leave(now);
  }

  void on_accept(LinkId link, Role /*role*/, Instant /*now*/) override { node.close(link); }
  void on_frame(LinkId link, const Frame& frame, Instant now) override {
    connection_.on_frame(link, frame, now);
  }
  void on_close(LinkId link, CloseReason reason, Instant now) override {
    connection_.on_close(link, reason, now);
  }
  Instant on_turn(Instant now) override {
    if (step >= Step::kFailed) return kNever;
    const Instant begun = connection_.begin_turn(now);
    Instant due = std::min(begun, connection_.end_turn(false, now));
    for (const CallResult& result : connection_.take_results()) {
      due = now;
      if (result.status != Status::ok) {
        node.note(step == Step::kJoining ? "guest_could_not_join" : "guest_could_not_open");
        leave(Step::kFailed, now);
      } else if (step == Step::kJoining) {
        step = Step::kOpening;
        connection_.call({.verb = RegionVerb::kOpen, .name = region_}, now);
      } else {
        step = Step::kRunning;
      }
    }
    return due;
  }

  [[nodiscard]] bool is_in_touch() { return connection_.routes().directory.enrolled_link() != kNoLink; }
  [[nodiscard]] bool has_lease() const { return connection_.lease().held(); }

  Node node;
  Step step = Step::kJoining;

 private:
  ConnectionUser user_;
  PoolConnection connection_;
  std::string region_;
};

}  // namespace pagepool::stand_ins
