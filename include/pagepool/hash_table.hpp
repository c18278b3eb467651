// A hash table that many tasks fill at once. It is exact when they die, and grows as it fills.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "pagepool/plain_key.hpp"
#include "pagepool/table_fields.hpp"

namespace pagepool {

/// What is fixed when a table is made.
struct TableShape {
  std::uint32_t key_size = 8;    ///< 1 to 32 bytes. Any bytes make a key.
  std::uint32_t value_size = 8;  ///< 4 or 8 bytes for a count, and otherwise 0 to 32.
  bool counts = true;            ///< Whether it takes add(). If not, it takes insert().
  std::uint32_t writers = 0;     ///< Must be given: how many shares the input has, up to 2^20.
  /// Up to 4. Keys that differ only in so many low bits of their first byte are stored together, and cost one
  /// read if they are looked up side by side. Groups of over about 100 bytes are parted.
  std::uint32_t neighbour_bits = 0;
  /// Only a hint, which spares the table the work of growing to that size.
  std::uint64_t expected_keys = 0;
};

/// An array of keys or values: a vector, span or the like. Each element is a whole item, or else a byte.
template <typename Byte>
struct Items {
  Items() = default;
  template <std::ranges::contiguous_range Range>
  Items(Range&& range)  // NOLINT(google-explicit-constructor,bugprone-forwarding-reference-overload)
      : element_size(sizeof(std::ranges::range_value_t<Range>)),
        bytes(reinterpret_cast<Byte*>(std::ranges::data(range)), std::ranges::size(range) * element_size) {
    static_assert(std::is_trivially_copyable_v<std::ranges::range_value_t<Range>>);
  }

  std::size_t element_size = 1;
  std::span<Byte> bytes;
};

/// Keys are compared as bytes, so their type must have no padding, no floats and no address.
struct KeyItems : Items<const std::byte> {
  KeyItems() = default;
  template <std::ranges::contiguous_range Range>
  KeyItems(const Range& range) : Items(range) {  // NOLINT(google-explicit-constructor)
    static_assert(IsPlainKey<std::ranges::range_value_t<Range>>::value,
                  PAGEPOOL_NOT_PLAIN_ "If it has neither, give std::as_bytes() of the keys");
  }
};

/// What a table lies in, if not a region of its own: part of a region, say, or local memory.
class PageArray {
 public:
  virtual ~PageArray() = default;

  /// Runs the requests, which name no region, or throws. If one is left unfinished its outcome is unknown,
  /// and the table makes it anew.
  virtual void run(std::span<Request> batch) = 0;
  /// Adds pages that were never written, unless it has `pages` already.
  virtual void grow(std::uint64_t pages) = 0;
  /// Nothing more will be written.
  virtual void seal() = 0;
};

/// Maps keys of one size to counts or to values of one size. Any thread may call it.
///
/// A table holds one input, of which each of its writers has a share. It is whole once they have all
/// finished. Until then look_up(), scan() and seal() throw `conflict`, and name the writers that have not.
///
/// Its calls wait out drains and failovers, and renew a lapsed lease of their own. They throw Error if they
/// cannot go on, which leaves the table sound: make the call again, or let a successor resume. `no_space`
/// means that the table must grow and the pool has no room.
class HashTable {
 public:
  class Writer;
  class Impl;

  /// Some keys with their values, which last until the visit returns. Both are aligned for any integer.
  struct Entries {
    std::size_t size = 0;
    const void* keys = nullptr;
    const void* values = nullptr;
  };

  /// Makes the table in a region called `name`, or joins it if another task has. It connects a client of its
  /// own, with a timeout of at least a minute. Throws `exists` if the region holds anything else.
  ///
  /// `input`, of up to 255 bytes, names all that the keys and positions of any share depend on: the content
  /// of the files in their order, say, and the program's settings. Every task gives the same.
  static HashTable create(std::string_view name, std::string_view input, const TableShape& shape,
                          const Options& options = {});
  /// The same for values with named fields, which take update(). The shape's `value_size` must be that of a
  /// struct of the fields, and its `counts` is ignored.
  static HashTable create_with_fields(std::string_view name, std::string_view input, const TableShape& shape,
                                      const std::vector<Field>& fields, const Options& options = {});
  /// Throws `no_region` unless the table has been made, and `exists` if it holds another input.
  static HashTable open(std::string_view name, std::string_view input, const Options& options = {});
  /// Opens whichever table has that name now, even one that another job has made. It gives no writer.
  static HashTable open_any(std::string_view name, const Options& options = {});
  /// The same four through the program's own client, which must outlive the table's handles and writers. They
  /// use its cache, and a fence of it stops them. They never renew its lease: a call throws `lease_expired`,
  /// and can be made again after Client::renew().
  static HashTable create(Client& client, std::string_view name, std::string_view input,
                          const TableShape& shape);
  static HashTable create_with_fields(Client& client, std::string_view name, std::string_view input,
                                      const TableShape& shape, const std::vector<Field>& fields);
  static HashTable open(Client& client, std::string_view name, std::string_view input);
  static HashTable open_any(Client& client, std::string_view name);
  /// The same four in `pages`, which has at least one page.
  static HashTable create(std::shared_ptr<PageArray> pages, std::string_view input, const TableShape& shape);
  static HashTable create_with_fields(std::shared_ptr<PageArray> pages, std::string_view input,
                                      const TableShape& shape, const std::vector<Field>& fields);
  static HashTable open(std::shared_ptr<PageArray> pages, std::string_view input);
  static HashTable open_any(std::shared_ptr<PageArray> pages);
  /// Says what a table of release 0.5.0 or before holds, and returns it as open() would. Its writers keep
  /// their positions, and have yet to finish unless it is sealed. Those releases can no longer use it.
  [[nodiscard]] HashTable adopt(std::string_view input, std::uint32_t writers) const;

  [[nodiscard]] TableShape shape() const;
  /// Empty for a table of counts or plain values.
  [[nodiscard]] const std::vector<Field>& fields() const;
  /// Empty for a table that has yet to be adopted. It lasts as long as this handle.
  [[nodiscard]] std::string_view input() const;

  /// Takes over the writer of share `number`, from 0, such as the task's rank. Once it returns, an earlier
  /// holder can store nothing more: its flushes throw `conflict`.
  [[nodiscard]] Writer writer(std::uint32_t number) const;

  /// Fills `values` with those of `keys`, and with zeros for keys that are missing. `found`, unless it is
  /// empty, says which are there.
  void look_up(KeyItems keys, Items<std::byte> values, std::span<bool> found = {}) const;
  /// Visits each key of share `part`, from 1, of `parts`. A key's share never changes.
  void scan(const std::function<void(const Entries&)>& visit, std::uint32_t part = 1,
            std::uint32_t parts = 1) const;
  /// How many keys that share has. It takes about as long as its scan.
  [[nodiscard]] std::uint64_t count_keys(std::uint32_t part = 1, std::uint32_t parts = 1) const;
  /// The same three for a table that may not be whole. They see all that was stored before they began.
  void look_up_stored(KeyItems keys, Items<std::byte> values, std::span<bool> found = {}) const;
  void scan_stored(const std::function<void(const Entries&)>& visit, std::uint32_t part = 1,
                   std::uint32_t parts = 1) const;
  [[nodiscard]] std::uint64_t count_keys_stored(std::uint32_t part = 1, std::uint32_t parts = 1) const;
  /// Merges what is stored now, which the next look-ups would otherwise have to. Tasks that call it together
  /// share the work.
  void merge() const;
  /// Makes the table's region read-only for good, after which it is read from a cache. Tasks that call it
  /// together share the work.
  void seal() const;

  /// Client::limit_cache() of its client. One of its own has 1 GiB by default. This and drop() need a region
  /// of the table's own.
  void limit_cache(std::size_t bytes) const;
  /// Discards the table for every task.
  void drop() const;
  /// Of its client and of its region, which must be its own too.
  [[nodiscard]] Ancestry ancestry() const;
  [[nodiscard]] std::uint32_t region_id() const;

 private:
  explicit HashTable(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  std::shared_ptr<Impl> impl_;
};

/// Puts one share of the input in a table. One thread at a time may call it.
///
/// Each call names the `position` in the share that it reaches, which must be above the last and below 2^63:
/// a count of records, say, or an offset in a file. Calls are gathered in batches, and a batch is stored
/// together with its position, wholly or not at all.
class HashTable::Writer {
 public:
  class Impl;

  Writer(Writer&& other) noexcept;
  /// Stores nothing. What was gathered is left to a successor, as if the task had died.
  ~Writer();

  /// Where to go on from. At first the table has exactly the share up to here, which is 0 for a new writer.
  [[nodiscard]] std::uint64_t position() const;
  /// Whether this holder or an earlier one has stored the whole share.
  [[nodiscard]] bool is_finished() const;

  /// Adds 1 to the count of each key. A count stops at its highest value. A call that throws has taken no
  /// key.
  void add(KeyItems keys, std::uint64_t position);
  /// The same for other amounts, each of which has a count's size.
  void add(KeyItems keys, Items<const std::byte> amounts, std::uint64_t position);
  /// Gives each key its value. Of two for one key, the one that is stored later stays.
  void insert(KeyItems keys, Items<const std::byte> values, std::uint64_t position);
  /// Joins each value to its key's, by the rules of the fields. If `only` names any fields, the rest stay as
  /// they are. A key that is missing is added.
  void update(KeyItems keys, Items<const std::byte> values, std::uint64_t position,
              const std::vector<std::string>& only = {});
  /// Removes those of the keys that are there. One that is given again later starts afresh.
  void erase(KeyItems keys, std::uint64_t position);
  /// Erases every key outside the range, whichever writer gave it, as the table stands when this is stored.
  /// So one writer calls it, between two barriers.
  void retain(const FieldRange& range, std::uint64_t position);
  /// Returns once everything up to position() is stored.
  void flush();
  /// Flushes, and waits until every writer has called it with this `step` or a higher one. Steps are from 1.
  /// A task that is run again passes at once those that are over. Throws `retry` after `timeout`, and names
  /// the writers that have not come. It may follow finish(). Throws `sealed` if a seal cuts it short.
  void barrier(std::uint64_t step, std::chrono::microseconds timeout = std::chrono::hours(1));
  /// Flushes, and says that the share ends here, for good. It does nothing if the writer has finished.
  void finish();

 private:
  friend class HashTable;
  explicit Writer(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace pagepool
