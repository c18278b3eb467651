// RegionReply::packed_layout. A region of 40 TB has 37,000 runs, and every machine of a job asks for them at
// once.
//
// The list begins with the first key. Four numbers follow for each run: its pages and its epoch, each XORed
// with that of the run before, and so mostly small; its primary; and its backup beside its condition.
#pragma once

#include "protocol/directory_messages.h"

namespace pagepool {

/// Fills a reply's packed layout with runs that follow each other without a gap.
class LayoutPacker {
 public:
  explicit LayoutPacker(RegionReply& reply) : numbers_(reply.packed_layout) {}

  void add(Range range, const Location& location);

 private:
  std::vector<uint64_t>& numbers_;
  LocatedRun last_;
};

/// Moves any packed runs to `reply.layout`. False if they are not whole.
[[nodiscard]] bool unpack_layout(RegionReply& reply);

}  // namespace pagepool
