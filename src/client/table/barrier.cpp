#include "client/table/barrier.h"

#include <fmt/format.h>

#include <atomic>
#include <utility>

#include "client/driver.h"
#include "client/table/barrier_layout.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

/// One writer's wait at one step. Once a member of the first group has passed, nobody changes the table for
/// that step, so that it can be saved.
class BarrierWait {
 public:
  BarrierWait(const Storage& storage, const Header& header, uint32_t number, uint64_t step)
      : storage_(storage),
        layout_(header),
        number_(number),
        group_(number / layout_.group_size),
        member_(number % layout_.group_size),
        step_(step) {}

  /// Members take turns to read the root, so it gets about as many reads as a group's block.
  [[nodiscard]] bool try_to_pass(bool is_last_try) {
    const bool has_turn = tries_++ % layout_.members_of(group_) == member_ || is_last_try;
    std::vector<uint64_t> words = read(group_);
    if (words[BarrierLayout::kPassed] >= step_) return true;
    if (const uint64_t own = BarrierLayout::kFirstMember + member_; words[own] < step_) {
      std::ignore = storage_.run(raise_word(layout_.word_at(group_, own), step_));
      words = read(group_);
    }
    if (!late_among(words).empty()) return false;
    if (layout_.groups == 1) return true;
    const bool is_first = words[BarrierLayout::kGathered] < step_ && raise(group_, BarrierLayout::kGathered);
    if (!(is_first || has_turn) || !have_all_groups_come()) return false;
    for (uint64_t other = 1; group_ == 0 && other < layout_.groups; ++other) {
      raise(other, BarrierLayout::kGathered);
      raise(other, BarrierLayout::kPassed);
    }
    raise(group_, BarrierLayout::kPassed);
    return true;
  }

  /// A task that has arrived only reads, so no refusal tells it of a seal. All take turns to read the header.
  [[nodiscard]] bool finds_seal(bool is_last_try) const {
    return (is_last_try || (tries_ + number_) % layout_.groups == 0) &&
           storage_.header().phase >= Header::Phase::kSealing;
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
  /// Whether the word was lower. Unlike a `fetch_max`, it leaves the page's version alone if not.
  bool raise(uint64_t block, uint64_t word) const {
    const uint64_t offset = layout_.word_at(block, word);
    for (std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};;) {
      const auto page = std::as_writable_bytes(std::span(words));
      const Request seen = storage_.run(Request::read({}, offset / kPageSize, page));
      if (std::exchange(words.at(offset % kPageSize / sizeof(uint64_t)), step_) >= step_) return false;
      if (storage_.run(Request::write_if({}, seen.page, page, seen.version)).ok()) return true;
    }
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
  uint64_t number_;
  uint64_t group_;
  uint64_t member_;
  uint64_t step_;
  uint64_t tries_ = 0;
};

std::string describe(std::span<const uint64_t> late) {
  constexpr size_t kMostNamed = 20;
  return fmt::format("{} of the table's writers: {}{}", late.size(),
                     fmt::join(late.first(std::min(late.size(), kMostNamed)), ", "),
                     late.size() > kMostNamed ? " and so on" : "");
}

constexpr std::chrono::microseconds kLongestPause{50'000};

/// When this process last passed a barrier with others, through any handle.
std::atomic<std::chrono::steady_clock::time_point> last_meeting{};

/// False if the table is sealed first.
bool wait_unless_sealed(BarrierWait& wait, uint64_t step, std::chrono::microseconds timeout) try {
  using std::chrono::microseconds;
  using std::chrono::steady_clock;
  const auto began = steady_clock::now();
  for (microseconds pause{100};; pause = std::min(pause + pause / 4, kLongestPause)) {
    const bool is_late = std::chrono::floor<microseconds>(steady_clock::now() - began) >= timeout;
    if (wait.try_to_pass(is_late)) return true;
    if ((is_late || pause == kLongestPause) && wait.finds_seal(is_late)) return false;
    if (!is_late) {
      Context::Impl::sleep_for(pause);
    } else if (const std::vector<uint64_t> late = wait.late_writers(); !late.empty()) {
      throw Error(Status::retry, fmt::format("barrier {} still waits for {}. Call it again, and run any of "
                                             "their tasks that has ended again",
                                             step, describe(late)));
    }
  }
} catch (const Error& error) {
  if (error.status() != Status::sealed) throw;
  return false;
}

}  // namespace

void pass_barrier(const Storage& storage, const Header& header, uint32_t number, uint64_t step,
                  std::chrono::microseconds timeout) {
  require(header.edits.barrier_page != 0, "the table was made by a library that had no barrier");
  BarrierWait wait(storage, header, number, step);
  const auto late = wait_unless_sealed(wait, step, timeout) ? std::vector<uint64_t>{} : wait.late_writers();
  if (!late.empty()) {
    throw Error(Status::sealed, fmt::format("the table was sealed while barrier {} lacked {}. A sealed table "
                                            "takes no more steps, so seal it after the last barrier",
                                            step, describe(late)));
  }
  if (header.input.shares > 1) last_meeting = std::chrono::steady_clock::now();
}

void let_waiters_leave() {
  const auto left = last_meeting.load() + 40 * kLongestPause - std::chrono::steady_clock::now();
  if (left.count() > 0) Context::Impl::sleep_for(std::chrono::ceil<std::chrono::microseconds>(left));
}

}  // namespace pagepool::hashing
