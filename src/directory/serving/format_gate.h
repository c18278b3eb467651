#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Keeps it true that every server and client in the table can work at the pool's format level: it turns away
/// those that cannot, and raises the level only when all can.
class FormatGate {
 public:
  explicit FormatGate(Term& term) : term_(term) {}

  /// If not, it tells the newcomer why and closes the link.
  [[nodiscard]] bool admits(LinkId link);
  /// Returns why not, if it cannot. A level that the pool has reached changes nothing.
  [[nodiscard]] std::optional<std::string> raise(uint64_t level, bool abandons_timed_out);
  /// Names the first few servers and clients that lack `level`.
  [[nodiscard]] std::vector<std::string> lacking(uint32_t level) const;

 private:
  Term& term_;
};

}  // namespace pagepool::directory
