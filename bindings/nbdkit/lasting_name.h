#pragma once

#include <string>
#include <vector>

namespace pagepool {

/// A client's name that no living process has. It is this one's until it ends, and then goes to the next on
/// this machine that has the same command line. Such twins have names that differ only in a number.
class LastingName {
 public:
  /// Throws Error.
  LastingName();

  [[nodiscard]] std::string own() const { return name_of(number_); }
  /// Once this process listens: the names of the twins that have ended, or whose socket it has replaced. No
  /// new twin takes one until release().
  [[nodiscard]] std::vector<std::string> hold_predecessors();
  void release();

 private:
  [[nodiscard]] std::string name_of(unsigned twin) const { return stem_ + std::to_string(twin); }
  void await_turn();
  /// False if another process has it.
  [[nodiscard]] bool hold(const std::string& name);

  std::string stem_;
  std::string mounts_;
  unsigned number_ = 0;
  std::vector<int> held_;
};

}  // namespace pagepool
