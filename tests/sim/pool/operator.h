#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "world/actor.h"

namespace pagepool::sim {

using Json = nlohmann::json;

/// Sends admin commands to whichever directory leads, one at a time, each until it is answered.
class Operator final : public Actor, private Machine {
 public:
  using Reply = std::function<void(const Json&)>;

  Operator(Wire& wire, Computer& computer, std::vector<Address> directories);

  void call(const Json& command, Reply reply = {});
  /// Runs the world until the command is answered.
  Json ask(const Json& command);
  /// As the command line does: it asks what that would lose, and agrees to no more.
  void cancel_stop();
  [[nodiscard]] bool has_agreed_to_lose(uint64_t pages) const {
    return has_declared_dead_ || pages <= pages_given_up_;
  }

 private:
  struct Call {
    std::string json;
    Reply reply;
  };

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;

  std::vector<Address> directories_;
  size_t dials_ = 0;
  LinkId link_ = kNoLink;
  std::deque<Call> calls_;
  uint64_t pages_given_up_ = 0;
  bool has_declared_dead_ = false;
  bool asked_ = false;
  Instant retry_{};
};

}  // namespace pagepool::sim
