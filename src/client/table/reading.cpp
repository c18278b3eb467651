#include "client/table/reading.h"

#include "client/table/bucket.h"
#include "client/table/share.h"
#include "client/table/splitting.h"

namespace pagepool::hashing {
namespace {

constexpr size_t kSearchesAtOnce = 2048;
/// Reading so many whole pages takes about as long as the round trips that it saves.
constexpr size_t kFewBuckets = 16;

uint64_t page_of(const Header& header, uint64_t hash) {
  return header.buckets.page(row_of(hash, header.depth()), scale(hash, header.buckets.first_size));
}

/// The search for keys that stand side by side and have one hash.
struct Search {
  size_t first = 0;
  size_t end = 0;
  size_t missing = 0;
  uint64_t page = 0;
  size_t line = 0;
  uint64_t version = 0;  ///< Of the page, when its first line was read.
};

/// Gives the keys from `first` up to `end` what a whole bucket has for them.
template <typename Format>
void search_page(const Format& format, Bucket& bucket, size_t first, size_t end, Bytes keys,
                 MutableBytes values, std::span<bool> found) {
  static constexpr std::array<std::byte, kLongestItem> kZeros{};
  for (size_t number = first; number < end; ++number) {
    const std::byte* key = &keys[number * format.key_size()];
    const std::byte* value = format.find(bucket, format.line_of(format.hash(key)), key);
    format.copy_value(values.data() + number * format.value_size(), value != nullptr ? value : kZeros.data());
    if (!found.empty()) found[number] = value != nullptr;
  }
}

template <typename Format>
void search_pages(const Storage& storage, const Format& format, std::span<const Search> searches, Bytes keys,
                  MutableBytes values, std::span<bool> found) {
  std::vector<Bucket> buckets(searches.size());
  std::vector<Request> reads;
  for (const Search& search : searches)
    reads.push_back(Request::read({}, search.page, buckets[reads.size()].page()));
  storage.run(reads);
  for (size_t i = 0; i < searches.size(); ++i)
    search_page(format, buckets[i], searches[i].first, searches[i].end, keys, values, found);
}

/// Reads one line for each search, and again for those that must go on to the next line. An erasure moves
/// keys to earlier lines, so if the page has changed between two reads, it is read whole.
template <typename Format>
void search_buckets(const Storage& storage, const Header& header, const Format format, Bytes keys,
                    MutableBytes values, std::span<bool> found) {
  std::ranges::fill(values, std::byte{});
  std::ranges::fill(found, false);
  const size_t count = keys.size() / format.key_size();
  const size_t most = std::min(count, kSearchesAtOnce);
  const auto lines = std::make_unique_for_overwrite<std::byte[]>(most * format.line_size());
  const Region no_region;
  std::vector<Search> searches;
  std::vector<Request> reads;
  searches.reserve(most);
  reads.reserve(most);

  const auto is_over = [&](Search& search, std::byte* line) {
    for (size_t key = search.first; key < search.end; ++key) {
      const std::byte* value = format.find(line, &keys[key * format.key_size()]);
      if (value == nullptr) continue;
      format.copy_value(values.data() + key * format.value_size(), value);
      if (!found.empty()) found[key] = true;
      --search.missing;
    }
    search.line = format.after(search.line);
    return search.missing == 0 || !format.is_full(line);
  };
  for (size_t key = 0; key < count; searches.clear()) {
    for (uint64_t last = 0; key < count; ++key) {
      const uint64_t hash = format.hash(&keys[key * format.key_size()]);
      if (std::exchange(last, hash) != hash || searches.empty()) {
        if (searches.size() == most) break;
        searches.push_back({key, key, 0, page_of(header, hash), format.line_of(hash)});
      }
      ++searches.back().end;
      ++searches.back().missing;
    }
    for (size_t left = format.lines(); left > 0 && !searches.empty(); --left) {
      reads.clear();
      for (const Search& search : searches) {
        const auto offset = static_cast<uint32_t>(offsetof(Bucket, lines) + search.line * format.line_size());
        reads.push_back(Request::read_range(no_region, search.page, offset,
                                            {&lines[reads.size() * format.line_size()], format.line_size()}));
      }
      storage.run(reads);
      size_t kept = 0;
      std::vector<Search> changed;
      for (size_t i = 0; i < searches.size(); ++i) {
        if (left == format.lines()) searches[i].version = reads[i].version;
        if (searches[i].version != reads[i].version) {
          changed.push_back(searches[i]);
        } else if (!is_over(searches[i], &lines[i * format.line_size()])) {
          searches[kept++] = searches[i];
        }
      }
      searches.resize(kept);
      search_pages(storage, format, changed, keys, values, found);
    }
  }
}

}  // namespace

void Reader::look_up(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole) {
  if (is_settled_) {
    const Header& header = known_->merged.header;
    with_format(header.shape(),
                [&](const auto format) { search_buckets(storage_, header, format, keys, values, found); });
  } else if (!try_known_buckets(keys, values, found, is_whole)) {
    merge_and_look_up(keys, values, found, is_whole);
  }
}

// A whole page gives a bucket's keys and its depth as of one moment.
bool Reader::try_known_buckets(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole) {
  std::unique_lock held(mutex_);
  const std::shared_ptr<const Known> known = known_;
  held.unlock();
  // What was learned before the table was whole would need the header at every call.
  if (!known || (is_whole && !known->has_last_batch)) return false;
  const Header& header = known->merged.header;
  const BucketFormat<> format(header.shape());
  std::vector<uint64_t> pages;
  for (size_t at = 0; at < keys.size(); at += format.key_size()) {
    const uint64_t hash = format.hash(&keys[at]);
    if (pages.empty() || pages.back() != page_of(header, hash)) pages.push_back(page_of(header, hash));
    if (pages.size() > kFewBuckets || !known->merged.has(scale(hash, header.partitions))) return false;
  }

  std::vector<Bucket> buckets(pages.size());
  std::vector<Request> reads;
  for (const uint64_t page : pages) reads.push_back(Request::read({}, page, buckets[reads.size()].page()));
  uint64_t batches = header.batches;
  if (!known->has_last_batch) {
    reads.push_back(Request::read_range({}, 0, offsetof(Header, batches),
                                        std::as_writable_bytes(std::span(&batches, 1))));
  }
  storage_.run(reads);
  const auto has_split = [&](const Bucket& bucket) { return bucket.depth > header.depth(); };
  if (batches != header.batches || std::ranges::any_of(buckets, has_split)) return false;

  for (size_t number = 0, read = 0; number * format.key_size() < keys.size(); ++number) {
    if (pages[read] != page_of(header, format.hash(&keys[number * format.key_size()]))) ++read;
    search_page(format, buckets[read], number, number + 1, keys, values, found);
  }
  return true;
}

void Reader::merge_and_look_up(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole) {
  SeenHeader header = storage_.header();
  with_format(header.shape(), [&](const auto format) {
    std::vector<bool> needed;
    const auto is_needed = [&](uint64_t partition) -> bool {
      if (needed.empty()) {
        needed.resize(header.partitions);
        for (size_t at = 0; at < keys.size(); at += format.key_size())
          needed[scale(format.hash(&keys[at]), header.partitions)] = true;
      }
      return needed[partition];
    };
    // A key leaves its bucket only in a split, and none begins until the header has doubled.
    for (;;) {
      Merged merged = catch_up(storage_, header, is_needed);
      search_buckets(storage_, merged.header, format, keys, values, found);
      const bool is_sealed = merged.header.phase == Header::Phase::kSealed;
      header = is_sealed ? merged.header : storage_.header();
      if (header.depth() == merged.header.depth())
        return remember({std::move(merged), is_whole || is_sealed});
    }
  });
}

// The table had not doubled when the marks were read. So if all are up, every key fits, and it never will.
void Reader::remember(Known known) {
  bool is_settled = known.has_last_batch;
  for (uint64_t partition = 0; is_settled && partition < known.merged.header.partitions; ++partition)
    is_settled = known.merged.has(partition);
  const std::lock_guard held(mutex_);
  if (is_settled_) return;
  known_ = std::make_shared<const Known>(std::move(known));
  is_settled_ = is_settled;
}

// It starts from the first row, and goes on to the children that each bucket had when it was read. So a key
// is visited once even if buckets split meanwhile.
void Reader::scan(uint64_t part, uint64_t parts,
                  const std::function<void(const HashTable::Entries&)>& visit) const {
  SeenHeader header = storage_.header();
  const Share share(header, part, parts);
  const uint64_t first = share.first_column();
  const uint64_t end = share.end_column();
  const uint64_t width = header.columns_in_partition();
  const auto is_needed = [&](uint64_t partition) {
    return std::max(partition * width, first) < std::min((partition + 1) * width, end);
  };
  header = catch_up(storage_, header, is_needed).header;

  struct Place {
    uint64_t row = 0;
    uint64_t column = 0;
  };
  std::vector<Place> waiting;
  std::vector<Bucket> buckets(kBucketsAtOnce);
  std::vector<std::byte> keys(kBucketsAtOnce * kPageSize);
  std::vector<std::byte> values(keys.size());
  for (uint64_t column = first; column < end || !waiting.empty();) {
    while (column < end && waiting.size() < kBucketsAtOnce) waiting.push_back({0, column++});
    const std::vector<Place> places(waiting.end() - std::min<ptrdiff_t>(std::ssize(waiting), kBucketsAtOnce),
                                    waiting.end());
    waiting.resize(waiting.size() - places.size());
    std::vector<Request> reads;
    for (const Place& place : places) {
      if (place.row >> header.depth() != 0) header = storage_.header();
      reads.push_back(
          Request::read({}, header.buckets.page(place.row, place.column), buckets[reads.size()].page()));
    }
    storage_.run(reads);

    size_t size = 0;
    for (size_t i = 0; i < places.size(); ++i) {
      const Place& place = places[i];
      for (uint64_t depth = std::bit_width(place.row); depth < buckets[i].depth; ++depth) {
        const uint64_t child = place.row + (uint64_t{1} << depth);
        if (share.meets(place.column, child, depth + 1)) waiting.push_back({child, place.column});
      }
      const bool is_covered = share.covers(place.column, place.row, buckets[i].depth);
      with_format(header.shape(), [&](const auto format) {
        format.for_each(buckets[i], [&](const std::byte* key) {
          if (!is_covered && !share.has(place.column, format.hash(key))) return;
          std::memcpy(&keys[size * format.key_size()], key, format.key_size());
          format.copy_value(&values[size++ * format.value_size()], key + format.key_size());
        });
      });
    }
    if (size > 0) visit({size, keys.data(), values.data()});
  }
}

}  // namespace pagepool::hashing
