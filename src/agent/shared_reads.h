#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/machine.h"

namespace pagepool::agent {

/// Holds back the reads of a page while a like one is under way, so that one later attempt can serve them
/// all. None shares the attempt that is already under way, whose answer may be older than its call.
///
/// In a line each read has its own guest's turn, and the first to leave takes the like ones along.
class SharedReads {
 public:
  /// Reads are alike if all of this is.
  struct Kind {
    bool operator==(const Kind&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Kind& kind) {
      return Hash::combine(std::move(hash), kind.key, kind.offset);
    }

    LinkId link{};
    PageKey key = 0;
    Epoch epoch{};
    uint16_t offset = 0;
    uint16_t length = 0;
    Operation operation{};
  };

  [[nodiscard]] static bool can_share(const Access& access) {
    return (access.operation == Operation::read || access.operation == Operation::read_range) &&
           !access.verify;
  }
  [[nodiscard]] static Kind kind_of(LinkId link, const Access& read) {
    return {link,
            read.key,
            read.epoch,
            static_cast<uint16_t>(read.offset),
            static_cast<uint16_t>(read.operand),
            read.operation};
  }

  /// False if no like read is under way.
  [[nodiscard]] bool holds_back(const Kind& kind, const Access& read) {
    const auto entry = kinds_.find(kind);
    if (entry != kinds_.end()) entry->second.held.push_back(read);
    return entry != kinds_.end();
  }
  void on_sent(const Kind& kind) { ++kinds_[kind].under_way; }
  void on_ended(const Kind& kind) {
    const auto entry = kinds_.find(kind);
    if (--entry->second.under_way > 0) return;
    if (!entry->second.held.empty()) released_.push_back(std::move(entry->second.held));
    kinds_.erase(entry);
  }

  void on_lined_up(const Kind& kind, uint64_t tag) { in_line_[kind].insert(tag); }
  void on_left_line(const Kind& kind, uint64_t tag) {
    const auto entry = in_line_.find(kind);
    entry->second.erase(tag);
    if (entry->second.empty()) in_line_.erase(entry);
  }
  /// The tag of the oldest such read that is in line, or zero.
  [[nodiscard]] uint64_t first_in_line(const Kind& kind) const {
    const auto entry = in_line_.find(kind);
    return entry != in_line_.end() ? *entry->second.begin() : 0;
  }

  /// `riders` wait for the answer to the attempt with that tag.
  void set_riders(uint64_t tag, std::vector<Access> riders) { riders_[tag] = std::move(riders); }
  [[nodiscard]] std::vector<Access> take_riders(uint64_t tag) {
    auto entry = riders_.extract(tag);
    return entry.empty() ? std::vector<Access>{} : std::move(entry.mapped());
  }

  void release(std::vector<Access> reads) { released_.push_back(std::move(reads)); }
  [[nodiscard]] bool has_released() const { return !released_.empty(); }
  /// Sets of like reads, each of which may now go as one attempt. Some of the reads may have ended.
  [[nodiscard]] std::vector<std::vector<Access>> take_released() { return std::exchange(released_, {}); }

 private:
  struct Reads {
    uint32_t under_way = 0;
    std::vector<Access> held;
  };

  absl::flat_hash_map<Kind, Reads> kinds_;
  absl::flat_hash_map<Kind, absl::btree_set<uint64_t>> in_line_;
  absl::flat_hash_map<uint64_t, std::vector<Access>> riders_;
  std::vector<std::vector<Access>> released_;
};

}  // namespace pagepool::agent
