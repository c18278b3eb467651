#pragma once

#include "protocol/machine.h"

namespace pagepool::directory {

/// A Network in front of another, to which it leaves all that is not about links.
class ForwardingNetwork : public Network {
 public:
  [[nodiscard]] ClockId clock_id(Instant now) final { return network_.clock_id(now); }
  [[nodiscard]] Duration date(Instant now) const final { return network_.date(now); }
  [[nodiscard]] std::vector<uint64_t> key_prints(Role role) const final { return network_.key_prints(role); }
  [[nodiscard]] uint64_t draw_secret() final { return network_.draw_secret(); }
  void note(std::string_view event) final { network_.note(event); }
  void log(std::string_view line) final { network_.log(line); }

 protected:
  explicit ForwardingNetwork(Network& network) : Network(network.pool()), network_(network) {}

  Network& network_;
};

}  // namespace pagepool::directory
