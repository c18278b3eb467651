#include "protocol/steps.h"

#include <algorithm>
#include <array>

#include "base/crc_shift.h"

namespace pagepool {
namespace {

using PageCopy = std::array<std::byte, kPageSize>;

/// A longer patch costs less to check with a copy of the page.
constexpr size_t kShortPatch = 256;

uint64_t word_at(Bytes bytes, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof word);
  return word;
}

uint64_t combine(Operation operation, uint64_t word, uint64_t operand) {
  if (operation == Operation::fetch_add) return word + operand;
  if (operation == Operation::fetch_or) return word | operand;
  return operation == Operation::fetch_min ? std::min(word, operand) : std::max(word, operand);
}

/// False if it is a conflict.
bool run_step(const Step& step, Bytes page, Findings& findings, std::vector<std::byte>& patches) {
  const Bytes found = page.subspan(step.offset, step.found_size());
  for (size_t offset = 0; offset < found.size(); offset += kWordSize)
    findings.push_back(word_at(found, offset));
  if (step.conflicts(found)) return false;
  uint64_t word = 0;
  Step patch{Operation::write_range, step.offset, step.input.last(step.length())};
  if (is_on_word(step.operation)) {
    word = combine(step.operation, word_at(found, 0), word_at(step.input, 0));
    patch.input = std::as_bytes(std::span(&word, 1));
  }
  patch.append_to(patches);
  return true;
}

template <typename Test>
bool all_steps(Bytes steps, Test allows) {
  if (steps.empty() || steps.size() > kMostStepBytes) return false;
  while (steps.size() > Step::kHeaderSize) {
    const Bytes before = steps;
    const Step step = Step::take(steps);
    const bool is_whole =
        std::to_integer<size_t>(before[3]) + 256 * std::to_integer<size_t>(before[4]) == step.input.size() &&
        (step.operation != Operation::compare_swap || step.input.size() % 2 == 0);
    if (!is_whole || !allows(step.operation) || !fits_page(step.operation, step.offset, step.length()))
      return false;
  }
  return steps.empty();
}

}  // namespace

bool are_well_formed(Bytes steps) { return all_steps(steps, is_small_write); }

bool are_patches(Bytes steps) {
  return all_steps(steps, [](Operation operation) { return operation == Operation::write_range; });
}

uint32_t run_steps(Bytes steps, Bytes page, Findings& findings, std::vector<std::byte>& patches) {
  Bytes rest = steps;
  if (const Step first = Step::take(rest); rest.empty())
    return run_step(first, page, findings, patches) ? 1 : 0;
  PageCopy draft;
  copy_bytes(draft, page);
  uint32_t changes = 0;
  while (!steps.empty()) {
    const size_t earlier = patches.size();
    changes += run_step(Step::take(steps), draft, findings, patches) ? 1 : 0;
    apply_patches(Bytes(patches).subspan(earlier), draft);
  }
  return changes;
}

void apply_patches(Bytes patches, MutableBytes page) {
  while (!patches.empty()) {
    const Step patch = Step::take(patches);
    copy_bytes(page.subspan(patch.offset), patch.input);
  }
}

// A CRC is linear: the checksums of two pages differ by the plain remainder of the pages' difference.
uint32_t checksum_change(Bytes patches, Bytes page) {
  Bytes rest = patches;
  if (const Step patch = Step::take(rest); rest.empty() && patch.length() <= kShortPatch) {
    std::array<std::byte, kShortPatch> difference;
    std::ranges::transform(patch.input, page.subspan(patch.offset), difference.begin(), std::bit_xor{});
    return crc32c_remainder(Bytes(difference).first(patch.length()),
                            kPageSize - patch.offset - patch.length());
  }
  PageCopy after;
  copy_bytes(after, page);
  const uint32_t before = crc32c(after);
  apply_patches(patches, after);
  return before ^ crc32c(after);
}

bool outcomes_of(Bytes steps, Bytes findings, uint64_t version, std::vector<Outcome>& outcomes) {
  outcomes.clear();
  uint64_t changes = 0;
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    if (step.found_size() > findings.size()) return false;
    const Bytes found = findings.first(step.found_size());
    findings = findings.subspan(found.size());
    const bool conflict = step.conflicts(found);
    changes += conflict ? 0 : 1;
    copy_bytes(std::as_writable_bytes(std::span(
                   outcomes.emplace_back(Outcome{conflict ? Status::conflict : Status::ok, changes}).found)),
               found);
  }
  for (Outcome& outcome : outcomes) outcome.version += version - changes;
  return findings.empty() && changes <= version;
}

}  // namespace pagepool
