// Pages in memory, on which a test can stop a task before any request.
#pragma once

#include <gmock/gmock.h>

#include <cstring>
#include <deque>
#include <map>

#include "client/table/storage.h"

namespace pagepool {

using Counts = std::map<uint64_t, uint64_t>;
/// The longest, so that a bucket is soon full.
using LongKey = std::array<uint64_t, 4>;

inline constexpr std::string_view kInput = "liver";

struct FakeRegion {
  struct Page {
    std::array<std::byte, kPageSize> bytes{};
    uint64_t version = 0;
  };

  void apply(Request& request) {
    Page& page = pages.at(request.page);
    std::byte* const at = &page.bytes.at(request.offset);
    request.status = Status::ok;
    if (request.into != nullptr) {
      std::memcpy(request.into, at, request.operation == Operation::read ? kPageSize : request.length);
    } else if (is_sealed) {
      throw Error(Status::sealed, "sealed");
    } else if (request.operation != Operation::write_if) {
      std::memcpy(&request.previous, at, 8);
      const uint64_t word = request.operation == Operation::fetch_add
                                ? request.previous + request.operand
                                : std::max(request.previous, request.operand);
      std::memcpy(at, &word, 8);
      ++page.version;
    } else if (request.operand == page.version) {
      std::memcpy(at, request.from, kPageSize);
      ++page.version;
    } else {
      request.status = Status::conflict;
    }
    request.version = page.version;
  }

  std::deque<Page> pages{1};
  uint64_t room = 1 << 16;
  bool is_sealed = false;
};

/// One task's way to the region. `before` runs before each request, and says whether to hide its outcome.
class FakePages final : public PageArray {
 public:
  using Hook = std::function<bool()>;

  FakePages(FakeRegion& region, Hook before) : region_(region), before_(std::move(before)) {}

  void run(std::span<Request> batch) override {
    for (Request& request : batch) {
      const bool hides = before_();
      region_.apply(request);
      if (hides) request.status = Status::lease_expired;
    }
  }
  void grow(uint64_t pages) override {
    before_();
    if (pages <= region_.pages.size()) return;
    if (region_.is_sealed) throw Error(Status::sealed, "sealed");
    if (pages > region_.room) throw Error(Status::no_space, "full");
    region_.pages.resize(pages);
  }
  void seal() override {
    before_();
    region_.is_sealed = true;
  }

 private:
  FakeRegion& region_;
  Hook before_;
};

/// Counts the accesses to each page, and stops its task once that has used up its `allowance`.
class CountedPages final : public PageArray {
 public:
  struct Stopped {};

  explicit CountedPages(FakeRegion& region) : region_(region) {}

  void run(std::span<Request> batch) override {
    if (allowance-- == 0) throw Stopped();
    for (Request& request : batch) {
      ++accesses[request.page];
      region_.apply(request);
    }
  }
  void grow(uint64_t /*pages*/) override {}
  void seal() override {}

  uint64_t allowance = 0;
  std::map<uint64_t, uint64_t> accesses;

 private:
  FakeRegion& region_;
};

inline std::shared_ptr<PageArray> pages_of(
    FakeRegion& region, FakePages::Hook before = [] { return false; }) {
  return std::make_shared<FakePages>(region, std::move(before));
}

inline HashTable open_in(
    FakeRegion& region, FakePages::Hook before = [] { return false; }) {
  return HashTable::open(pages_of(region, std::move(before)), kInput);
}

inline void store(HashTable::Writer writer, KeyItems keys, uint64_t position) {
  EXPECT_LT(writer.position(), position);
  writer.add(keys, position);
  writer.flush();
}

/// So small that a few hundred keys take it through rounds, doublings of the log, and splits.
inline void make_tiny_table(FakeRegion& region, uint32_t writers = 1) {
  hashing::Header header = hashing::Header::plan({.key_size = sizeof(LongKey), .writers = writers});
  header.partitions = header.buckets.first_size = header.least_merged = 2;
  header.log.first_size = 1;
  header.most_batches = 3;
  header.batch_bytes = kPageSize;
  header.lay_out();
  header.set_input(kInput, writers);
  region.pages.resize(header.end);
  hashing::Storage(pages_of(region)).replace({header});
}

/// By the first word of each key. It fails the test if a key comes twice.
inline Counts counts_in(const HashTable& table, uint32_t parts = 1,
                        decltype(&HashTable::scan) scan = &HashTable::scan) {
  Counts counts;
  const auto note = [&, words = table.shape().key_size / 8](const HashTable::Entries& entries) {
    for (size_t i = 0; i < entries.size; ++i) {
      const uint64_t key = static_cast<const uint64_t*>(entries.keys)[i * words];
      if (!counts.emplace(key, static_cast<const uint64_t*>(entries.values)[i]).second)
        ADD_FAILURE() << "key " << key << " is scanned twice";
    }
  };
  for (uint32_t part = 1; part <= parts; ++part) (table.*scan)(note, part, parts);
  return counts;
}

inline Counts stored_counts_in(const HashTable& table, uint32_t parts = 1) {
  return counts_in(table, parts, &HashTable::scan_stored);
}

/// The status of the Error that `call` throws, or `ok`.
inline Status status_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.status();
  }
  return Status::ok;
}

/// The message of the Error that `call` throws, or nothing.
inline std::string message_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

}  // namespace pagepool
