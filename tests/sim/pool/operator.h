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
  [[nodiscard]] bool has_agreed_to_a_loss() const { return has_agreed_to_a_loss_; }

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
  bool has_agreed_to_a_loss_ = false;
  bool asked_ = false;
  Instant retry_{};
};

}  // namespace pagepool::sim
