#pragma once

#include <vector>

#include "protocol/directory_messages.h"

namespace pagepool {

/// Comes ahead of a complete View whose runs are too many for one turn, and has the shard's runs in `keys`.
/// It replaces what earlier parts said of those. The parts cover every key, the View then has no runs, and
/// nothing counts until it comes. A part with no keys only says that the shard's turn will come.
struct ViewPart {
  static constexpr MessageType kType{61};
  Range keys;
  std::vector<Run> runs;
  ShardId self{};
};

/// A shard's answer to each part. It sends no Report until it has its View, and must not seem silent.
struct AwaitingView {
  static constexpr MessageType kType{62};
};

}  // namespace pagepool
