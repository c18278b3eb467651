#include "checks/page_history.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "protocol/operations.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kWords = kPageSize / sizeof(uint64_t);
constexpr uint32_t kAdditionsInWord = 20;
constexpr uint32_t kAdditionsInByte = 4;
constexpr uint32_t kNumberShift = 2 * kAdditionsInWord;
constexpr uint64_t kAdditionBits = (uint64_t{1} << kNumberShift) - 1;

using Words = std::array<uint64_t, kWords>;

uint64_t addend_of(uint32_t addition) { return uint64_t{1} << (2 * (addition % kAdditionsInWord)); }

}  // namespace

PageHistory::PageHistory(PageKey key, uint64_t first_version)
    : key_(key),
      skipped_(first_version - 1),
      writes_{{.latest = 0, .landed = true, .placed = true}},
      makers_{0} {}

bool PageHistory::has_room_for_addition() const {
  // A batch asks before it begins any, and a swap takes in the next word.
  return additions_.size() < size_t{kWords - 8} * kAdditionsInWord;
}

// A restore is then a conditional write that expects version 0.
Request PageHistory::counted_from_one(Request request) const {
  POOL_CHECK(request.version == 0 || request.version > skipped_,
             "P1: page {} is at version {}, but was restored at {}", describe_page(key_), request.version,
             skipped_ + 1);
  if (request.version != 0) request.version -= skipped_;
  if (request.operation == Operation::write_if && request.operand != 0) request.operand -= skipped_;
  if (request.operation == Operation::restore) {
    request.operation = Operation::write_if;
    request.operand = 0;
  }
  return request;
}

PageHistory::Call PageHistory::begin(uint64_t client, Request& request, Request::Page buffer) {
  Call call{.floor = floor_, .fences = static_cast<uint32_t>(fenced_.size())};
  if (!is_write(request.operation)) return call;
  call.write = static_cast<uint32_t>(writes_.size());
  Write write{.client = client, .earliest = floor_ + 1, .turn = ++turns_};
  if (is_small_write(request.operation)) {
    make_addition(call.write, request, buffer);
    write.addition = static_cast<uint32_t>(std::ranges::find(additions_, call.write) - additions_.begin());
  } else {
    Words words;
    words.fill(uint64_t{call.write} << kNumberShift);
    std::memcpy(buffer.data(), words.data(), kPageSize);
  }
  if (const Request counted = counted_from_one(request); counted.operation == Operation::write_if) {
    write.earliest = std::max(write.earliest, counted.operand + 1);
    write.latest = counted.operand + 1;
  }
  if (std::ranges::count(fenced_, client) > 0) write.latest = 0;
  writes_.push_back(write);
  unplaced_.push_back(call.write);
  return call;
}

PageHistory::Call PageHistory::begin_again(const Call& failed) {
  Write& write = writes_[failed.write];
  write.refused = false;
  write.earliest = floor_ + 1;
  write.latest = std::ranges::count(fenced_, write.client) > 0 ? 0 : kOpenEnded;
  write.turn = ++turns_;
  unplaced_.push_back(failed.write);
  if (std::ranges::count(begun_again_, failed.write) == 0) begun_again_.push_back(failed.write);
  return {floor_, failed.write, static_cast<uint32_t>(fenced_.size())};
}

bool PageHistory::has_newer_write(const Call& call) const {
  return std::ranges::any_of(std::span(writes_).subspan(call.write + 1), [&](const Write& newer) {
    return newer.was_sent && newer.client == writes_[call.write].client;
  });
}

void PageHistory::make_addition(uint32_t number, Request& request, Request::Page buffer) {
  if (request.operation == Operation::tally) request.operation = Operation::fetch_add;  // It is used again.
  const size_t places = request.operation == Operation::write_range ? kAdditionsInByte : 1;
  additions_.resize((additions_.size() + places - 1) / places * places, kNobody);
  const auto addition = static_cast<uint32_t>(additions_.size());
  additions_.push_back(number);
  additions_.resize(addition + places, kNobody);

  const uint32_t index = addition / kAdditionsInWord;
  request.offset = index * kWordSize;
  request.from = buffer.data();
  if (request.operation == Operation::write_range) {
    request.offset += addition % kAdditionsInWord / kAdditionsInByte;
    request.length = 1;
    buffer[0] = std::byte{1};
  } else if (request.operation == Operation::compare_swap) {
    request.length = (1 + number % 2) * kWordSize;
    request.into = &buffer[size_t{2} * request.length];
    const std::array desired{last_seen_[index] + addend_of(addition), last_seen_[index + 1]};
    std::memcpy(buffer.data(), &last_seen_[index], request.length);
    std::memcpy(&buffer[request.length], desired.data(), request.length);
  } else if (request.operation == Operation::fetch_add && index > 0 && number % 2 == 0) {
    const pagepool::Tally added{last_seen_[index - 1], addend_of(addition)};
    std::memcpy(buffer.data(), &added, sizeof added);
    request.operation = Operation::tally;
    request.offset -= kWordSize;
    request.length = sizeof added;
  } else {
    request.operand = addend_of(addition);
  }
}

void PageHistory::see_findings(const Request& request) {
  if (request.operation == Operation::tally) {
    if (request.ok()) see_word({request.version - 1, request.offset / kWordSize + 1, request.previous});
    return;
  }
  Words words{request.previous};
  const size_t size = is_on_word(request.operation) ? kWordSize : size_of_output(request);
  if (!is_on_word(request.operation) && size > 0) std::memcpy(words.data(), request.into, size);
  if (request.operation == Operation::compare_swap) {
    POOL_CHECK((std::memcmp(request.from, request.into, size) == 0) == request.ok(),
               "P1: a swap on page {} gives {}, which is not what it found", describe_page(key_),
               to_string(request.status));
  }
  const uint64_t version = request.version - (request.ok() && is_write(request.operation) ? 1 : 0);
  for (uint32_t index = 0; index < size / kWordSize; ++index)
    see_word({version, request.offset / kWordSize + index, words[index]});
}

void PageHistory::finish(const Call& call, Request request) {
  request = counted_from_one(request);
  const bool writes = is_write(request.operation);
  if (writes && (request.ok() || request.in_doubt)) writes_[call.write].was_sent = true;
  POOL_CHECK(request.status != Status::ambiguous ||
                 (writes && (has_newer_write(call) || writes_[call.write].is_misplaced)),
             "write {} to page {} is refused, and no newer one was sent", call.write, describe_page(key_));
  POOL_CHECK(!writes || !writes_[call.write].is_misplaced || !(request.finished() || request.in_doubt),
             "write {} to page {} is sent, though a new write to its bytes lay ahead of it", call.write,
             describe_page(key_));
  if (request.status == Status::ok || request.status == Status::conflict) see_version(call, request.version);
  if (request.status == Status::conflict) {
    POOL_CHECK(request.operation == Operation::compare_swap || request.operation == Operation::tally ||
                   (request.operation == Operation::write_if && request.version != request.operand),
               "P1: page {} gives a conflict at the expected version {}", describe_page(key_),
               request.version);
    refuse(call.write);
  } else if (!request.ok()) {
    POOL_CHECK(request.status != Status::in_doubt || (writes && request.in_doubt),
               "page {} gives in_doubt to a call that is not in doubt", describe_page(key_));
    if (writes && !request.in_doubt) refuse(call.write);
  } else if (writes) {
    land(call.write, request.version, request.version);
  } else if (request.operation == Operation::read) {
    see_page(request.version, request.into);
  }
  if (request.finished() && is_small(request.operation)) see_findings(request);
  check_gaps();
}

void PageHistory::fence(uint64_t client) { fenced_.push_back(client); }

void PageHistory::review() const {
  for (const WordSight& sight : word_sights_) check_word(sight);
  for (const uint32_t number : begun_again_) check_age(number);
}

// Only a whole page is sure to have bytes in common with another write.
void PageHistory::check_age(uint32_t number) const {
  const Write& write = writes_[number];
  if (!write.landed) return;
  for (const Write& newer : std::span(writes_).subspan(number + 1)) {
    const bool clashes =
        newer.client == write.client && (write.addition == kNobody || newer.addition == kNobody);
    POOL_CHECK(!clashes || !newer.landed || newer.latest >= write.earliest,
               "write {} to page {} has landed after write {}, which its client made later", number,
               describe_page(key_), &newer - writes_.data());
  }
}

void PageHistory::see_version(const Call& call, uint64_t version) {
  POOL_CHECK(version >= call.floor, "P1: page {} goes back to version {} after {} was returned",
             describe_page(key_), version, call.floor);
  POOL_CHECK(version < writes_.size(), "P7: page {} is at version {} after {} writes", describe_page(key_),
             version, writes_.size() - 1);
  floor_ = std::max(floor_, version);
  makers_.resize(floor_ + 1, kNobody);
  const std::span fenced = std::span(fenced_).first(call.fences);
  for (const uint32_t number : unplaced_) {
    Write& write = writes_[number];
    if (number != call.write && std::ranges::count(fenced, write.client) > 0) {
      write.latest = std::min(write.latest, version);
    }
  }
}

std::vector<uint32_t> PageHistory::additions_in(uint32_t index, uint64_t word) const {
  std::vector<uint32_t> numbers;
  for (uint64_t bits = word & kAdditionBits; bits != 0; bits &= bits - 1) {
    const auto bit = static_cast<uint32_t>(std::countr_zero(bits));
    const size_t addition = size_t{index} * kAdditionsInWord + bit / 2;
    POOL_CHECK(addition < additions_.size() && additions_[addition] != kNobody,
               "P6: page {} shows bytes that nobody wrote", describe_page(key_));
    POOL_CHECK(bit % 2 == 0, "P7: page {} took an addition twice", describe_page(key_));
    numbers.push_back(additions_[addition]);
  }
  return numbers;
}

void PageHistory::see_page(uint64_t version, const std::byte* page) {
  Words words;
  std::memcpy(words.data(), page, kPageSize);
  last_seen_ = words;
  const uint64_t base = words[0] >> kNumberShift;
  std::vector<uint32_t> added;
  for (uint32_t index = 0; index < kWords; ++index) {
    if (words[index] == base << kNumberShift) continue;
    POOL_CHECK(words[index] >> kNumberShift == base, "P6: page {} is torn or damaged", describe_page(key_));
    std::ranges::copy(additions_in(index, words[index]), std::back_inserter(added));
  }
  POOL_CHECK(base < writes_.size() && writes_[base].addition == kNobody && added.size() <= version,
             "P6: page {} shows bytes that nobody wrote", describe_page(key_));
  const uint64_t written = version - added.size();
  land(static_cast<uint32_t>(base), written, written);
  for (const uint32_t number : added) land(number, written + 1, version);
}

void PageHistory::see_word(const WordSight& sight) {
  const uint64_t base = sight.word >> kNumberShift;
  POOL_CHECK(base < writes_.size() && writes_[base].addition == kNobody,
             "P6: page {} shows a word that nobody wrote", describe_page(key_));
  land(static_cast<uint32_t>(base), 0, sight.version);
  for (const uint32_t number : additions_in(sight.index, sight.word)) {
    land(number, writes_[base].earliest + 1, sight.version);
  }
  check_word(sight);
  word_sights_.push_back(sight);
  last_seen_[sight.index] = sight.word;
}

void PageHistory::check_word(const WordSight& sight) const {
  const Write& base = writes_[sight.word >> kNumberShift];
  for (uint64_t version = sight.version; version > base.latest; --version) {
    if (makers_[version] == kNobody) continue;
    const uint32_t addition = writes_[makers_[version]].addition;
    const bool shown = addition != kNobody && (addition / kAdditionsInWord != sight.index ||
                                               (sight.word & addend_of(addition)) != 0);
    POOL_CHECK(shown, "P1: an addition to page {} after version {} missed version {}", describe_page(key_),
               sight.version, version);
  }
}

void PageHistory::land(uint32_t number, uint64_t earliest, uint64_t latest) {
  Write& write = writes_[number];
  POOL_CHECK(!write.refused, "P1: page {} shows write {}, which was refused", describe_page(key_), number);
  POOL_CHECK(std::max(earliest, write.earliest) <= std::min(latest, write.latest),
             "P1, P7: page {} shows write {} within versions {}..{}, but it belongs within {}..{}",
             describe_page(key_), number, earliest, latest, write.earliest, write.latest);
  write.earliest = std::max(earliest, write.earliest);
  write.latest = std::min(latest, write.latest);
  write.landed = true;
  if (write.earliest == write.latest && !write.placed) place(number);
}

void PageHistory::place(uint32_t number) {
  Write& write = writes_[number];
  const uint64_t version = write.latest;
  POOL_CHECK(makers_[version] == kNobody, "P1, P3: writes {} and {} both made version {} of page {}",
             makers_[version], number, version, describe_page(key_));
  makers_[version] = number;
  write.placed = true;
  std::erase(unplaced_, number);
  // One client's writes land in the order of submission, the abandoned ones included.
  for (const uint32_t other : unplaced_) {
    Write& rival = writes_[other];
    if (rival.client != write.client) continue;
    if (rival.turn < write.turn) rival.latest = std::min(rival.latest, version - 1);
    if (rival.turn > write.turn) rival.earliest = std::max(rival.earliest, version + 1);
  }
}

void PageHistory::refuse(uint32_t number) {
  POOL_CHECK(!writes_[number].landed, "P1: write {} to page {} was refused, but has been seen", number,
             describe_page(key_));
  writes_[number].refused = true;
  std::erase(unplaced_, number);
}

// Matches versions that have no known maker with writes that have no known version. If one matching covers
// the versions and another covers the writes that were seen, a single one covers both (Mendelsohn and
// Dulmage).
void PageHistory::check_gaps() const {
  std::vector<const Write*> any;
  for (const uint32_t number : unplaced_) any.push_back(&writes_[number]);
  std::ranges::sort(any, {}, &Write::latest);
  std::vector<const Write*> seen;
  std::ranges::copy_if(any, std::back_inserter(seen), &Write::landed);
  for (uint64_t version = 1; version <= floor_; ++version) {
    if (makers_[version] != kNobody) continue;
    const auto fits = [&](const Write* write) {
      return write->earliest <= version && version <= write->latest;
    };
    const auto maker = std::ranges::find_if(any, fits);
    POOL_CHECK(maker != any.end(), "P1, P7: no write can have made version {} of page {}", version,
               describe_page(key_));
    any.erase(maker);
    if (const auto sighted = std::ranges::find_if(seen, fits); sighted != seen.end()) seen.erase(sighted);
  }
  POOL_CHECK(seen.empty(), "P1: page {} shows write {}, but no version is left for it", describe_page(key_),
             seen.front() - writes_.data());
}

}  // namespace pagepool::sim
