#pragma once

#include <map>

#include "directory/term/term.h"

namespace pagepool::directory {

/// Sends replies with layouts. Every machine of a job asks for the same one, so a long one is encoded once.
class LayoutSender {
 public:
  explicit LayoutSender(Term& term) : term_(term) {}

  /// Adds the runs of `within` to `reply`. Returns its work, as a number of runs that it could have encoded.
  size_t send(LinkId link, RegionReply reply, const RegionRecord& record, Range within);

 private:
  Term& term_;
  /// Replies that have only a packed layout, encoded, by its first key and its end.
  std::map<std::pair<PageKey, PageKey>, std::string> packed_;
  /// They hold until a run changes its place, or gets a new epoch.
  std::pair<uint64_t, Epoch> packed_at_;
};

}  // namespace pagepool::directory
