#include "client/table/barrier.h"

#include <fmt/format.h>

#include "client/driver.h"
#include "client/table/barrier_layout.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

/// One writer's wait at one step.
class BarrierWait {
 public:
  BarrierWait(const Storage& storage, const Header& header, uint32_t number, uint64_t step)
      : storage_(storage),
        layout_(header),
        group_(number / layout_.group_size),
        member_(number % layout_.group_size),
        step_(step) {}

  /// Members take turns to read the root, so it gets about as many reads as a group's block.
  [[nodiscard]] bool try_to_pass(bool is_last_try) {
    const bool has_turn = tries_++ % layout_.members_of(group_) == member_ || is_last_try;
    std::vector<uint64_t> words = read(group_);
    if (words[BarrierLayout::kPassed] >= step_) return true;
    if (words[BarrierLayout::kFirstMember + member_] < step_) {
      raise(group_, BarrierLayout::kFirstMember + member_);
      words = read(group_);
    }
    if (!late_among(words).empty()) return false;
    const bool is_first = words[BarrierLayout::kGathered] < step_ && raise(group_, BarrierLayout::kGathered);
    if (layout_.groups > 1 && !((is_first || has_turn) && have_all_groups_come())) return false;
    raise(group_, BarrierLayout::kPassed);
    return true;
  }

  [[nodiscard]] std::vector<uint64_t> late_writers() const {
    std::vector<uint64_t> late;
    for (const uint64_t group : late_among(read(layout_.root()))) {
      for (const uint64_t member : late_among(read(group)))
        late.push_back(group * layout_.group_size + member);
    }
    return late;
  }

 private:
  [[nodiscard]] std::vector<uint64_t> read(uint64_t block) const {
    return storage_.read<uint64_t>(layout_.word_at(block, 0),
                                   BarrierLayout::kFirstMember + layout_.members_of(block));
  }
  /// Whether the word was lower.
  bool raise(uint64_t block, uint64_t word) const {
    return storage_.run(raise_word(layout_.word_at(block, word), step_)).previous < step_;
  }
  [[nodiscard]] std::vector<uint64_t> late_among(std::span<const uint64_t> words) const {
    std::vector<uint64_t> late;
    for (uint64_t word = BarrierLayout::kFirstMember; word < words.size(); ++word) {
      if (words[word] < step_) late.push_back(word - BarrierLayout::kFirstMember);
    }
    return late;
  }
  // A group's last member may have died before it told the root. So whoever has the turn also looks into
  // the late groups, up to the first that still waits, and tells the root for them.
  [[nodiscard]] bool have_all_groups_come() {
    std::vector<uint64_t> late = late_among(read(layout_.root()));
    if (std::erase(late, group_) != 0) {
      raise(layout_.root(), BarrierLayout::kFirstMember + group_);
      late = late_among(read(layout_.root()));
    }
    // Each group begins with the next, or all would read the same one.
    std::ranges::rotate(late, std::ranges::upper_bound(late, group_));
    for (const uint64_t group : late) {
      if (!late_among(read(group)).empty()) return false;
      raise(layout_.root(), BarrierLayout::kFirstMember + group);
    }
    return true;
  }

  const Storage& storage_;
  BarrierLayout layout_;
  uint64_t group_;
  uint64_t member_;
  uint64_t step_;
  uint64_t tries_ = 0;
};

[[noreturn]] void give_up(std::span<const uint64_t> late, uint64_t step) {
  constexpr size_t kMostNamed = 20;
  throw Error(
      Status::retry,
      fmt::format("barrier {} still waits for {} of the table's writers: {}{}. Call it again, and run "
                  "any of their tasks that has ended again",
                  step, late.size(), fmt::join(late.first(std::min(late.size(), kMostNamed)), ", "),
                  late.size() > kMostNamed ? " and so on" : ""));
}

}  // namespace

void pass_barrier(const Storage& storage, const Header& header, uint32_t number, uint64_t step,
                  std::chrono::microseconds timeout) {
  using std::chrono::microseconds;
  using std::chrono::steady_clock;
  constexpr microseconds kLongestPause{50'000};
  require(header.edits.barrier_page != 0, "the table was made by a library that had no barrier");
  const auto began = steady_clock::now();
  BarrierWait wait(storage, header, number, step);
  for (microseconds pause{100};; pause = std::min(pause + pause / 4, kLongestPause)) {
    const bool is_late = std::chrono::floor<microseconds>(steady_clock::now() - began) >= timeout;
    if (wait.try_to_pass(is_late)) return;
    if (!is_late) {
      Context::Impl::sleep_for(pause);
    } else if (const std::vector<uint64_t> late = wait.late_writers(); !late.empty()) {
      give_up(late, step);
    }
  }
}

}  // namespace pagepool::hashing
