#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "directory/table/changes.h"

namespace pagepool {

/// The retired clients that some shard may still serve.
class Retirees {
 public:
  /// Any more go unnamed.
  static constexpr size_t kMost = 65536;

  void take(const Retiree& retiree);
  /// Forgets those that it shows to have stopped.
  void take(const RetirementMark& mark);
  /// The mark comes last, so a part of these changes is never taken for the whole.
  void describe(const std::function<void(const Change&)>& yield) const;

  /// Until it has a mark, it says nothing of who may be missing.
  [[nodiscard]] bool is_marked() const { return is_marked_; }
  [[nodiscard]] const RetirementMark& mark() const { return mark_; }
  [[nodiscard]] const absl::btree_map<ClientId, Retiree>& listed() const { return listed_; }
  /// At or after the retirement of every client with this name that some shard may not have heard of.
  [[nodiscard]] uint64_t index_for(const std::string& name) const;

 private:
  bool is_marked_ = false;
  RetirementMark mark_;
  absl::btree_map<ClientId, Retiree> listed_;
  absl::btree_map<std::string, uint64_t> by_name_;
};

}  // namespace pagepool
