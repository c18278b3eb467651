#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Keeps the servers of one machine in one zone, unless they were given zones of their own. Containers differ
/// in their hostnames, which are the default zones, and yet fail together. Two machines may
/// share a hostname, and yet never share a default zone.
///
/// Only the zones are stored. Every server joins each new leader, and says again where it runs.
class MachineZones {
 public:
  explicit MachineZones(Term& term) : term_(term) {}

  /// Call it before `server` can be given copies.
  void on_join(ServerId server, const Join& join);

 private:
  struct Site {
    uint64_t boot = 0;
    bool zone_is_default = false;
  };

  /// For the default zone of the machine that `join` comes from. `housemates` are in order of precedence.
  [[nodiscard]] std::string name_for(std::span<const ServerId> housemates, const Join& join) const;
  /// Whether nobody chose `zone`, and a member on another kernel has it.
  [[nodiscard]] bool is_of_another_machine(std::string_view zone, uint64_t boot) const;

  Term& term_;
  absl::btree_map<ServerId, Site> sites_;
};

}  // namespace pagepool::directory
