// Many small messages of one type in a row, each written as its difference from the one before.
//
// A message is taken as a list of 64-bit words: the size of its bytes, the size of its payload, and then one
// for each number in it and for the length of each list. Each word is XORed with the same word of the message
// before, and loses its leading zero bytes. A pack is the number of words in each message, and then for each:
// the words' sizes, in half a byte each; the words; and its bytes, which are the payload and then the lists.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>

#include "base/bytes.h"
#include "protocol/codec/shapes.h"

namespace pagepool::codec::packed {

inline constexpr size_t kMostWords = 32;
/// Bounds the work that one frame can ask for.
inline constexpr size_t kMostMessages = 256;
/// The most that a message takes beside its bytes.
inline constexpr size_t kMostOverhead = kMostWords / 2 + kMostWords * sizeof(uint64_t);

using Words = std::array<uint64_t, kMostWords>;

/// Calls `visit` with each number and each list in `value`.
template <typename T, typename Visit>
[[gnu::always_inline]] inline void for_each_leaf(T& value, const Visit& visit) {
  if constexpr (Scalar<std::remove_const_t<T>> || Collection<std::remove_const_t<T>>) {
    visit(value);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { for_each_leaf(field, visit); });
  }
}

template <typename T>
[[nodiscard]] constexpr size_t count_leaves() {
  if constexpr (Scalar<T> || Collection<T>) {
    return 1;
  } else {
    return []<size_t... I>(std::index_sequence<I...>) {
      return (count_leaves<boost::pfr::tuple_element_t<I, T>>() + ...);
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>{});
  }
}

template <typename T>
inline constexpr size_t kWordsOf = 2 + count_leaves<T>();

/// The size of the payload and the lists.
template <typename T>
[[nodiscard]] size_t size_of_bytes(const T& message, Bytes payload) {
  size_t size = payload.size();
  for_each_leaf(message, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Collection<Leaf>) size += std::span(leaf).size_bytes();
  });
  return size;
}

/// Writes a message at `out`, which has room for kMostOverhead and its bytes, and returns where it ends.
template <typename T>
[[nodiscard]] std::byte* append(const T& message, Bytes payload, Words& last, std::byte* out) {
  constexpr size_t kWords = kWordsOf<T>;
  static_assert(kWords <= kMostWords);
  std::array<uint64_t, kWords> words{size_of_bytes(message, payload), payload.size()};
  size_t next = 2;
  for_each_leaf(message, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Collection<Leaf>) {
      words[next++] = leaf.size();
    } else {
      std::memcpy(&words[next++], &leaf, sizeof leaf);
    }
  });

  std::array<uint64_t, 2> sizes{};
  std::byte* end = out + (kWords + 1) / 2;
#pragma GCC unroll 32
  for (size_t index = 0; index < kWords; ++index) {
    const uint64_t difference = words[index] ^ std::exchange(last[index], words[index]);
    const uint64_t size = (std::bit_width(difference) + 7) / 8;
    std::memcpy(end, &difference, sizeof difference);
    end += size;
    sizes[index / 16] |= size << (4 * (index % 16));
  }
  std::memcpy(out, sizes.data(), (kWords + 1) / 2);

  const auto put = [&](Bytes bytes) {
    copy_bytes({end, bytes.size()}, bytes);
    end += bytes.size();
  };
  put(payload);
  for_each_leaf(message, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Collection<Leaf>) put(std::as_bytes(std::span(leaf)));
  });
  return end;
}

/// Takes the next `count` words from the front of `in`, over those of the message before.
[[nodiscard]] bool take_words(Bytes& in, size_t count, Words& words);

/// Fills `message` from `count` words and its lists' bytes. Fields that an older sender lacks stay as they
/// are.
template <typename T>
[[nodiscard]] bool fill(T& message, const Words& words, size_t count, Bytes lists) {
  bool good = true;
  size_t next = 2;
  for_each_leaf(message, [&]<typename Leaf>(Leaf& leaf) {
    if (next >= count) return;
    const uint64_t word = words[next++];
    if constexpr (Collection<Leaf>) {
      good = good && word <= lists.size() / sizeof(typename Leaf::value_type);
      if (!good) return;
      leaf.resize(word);
      const MutableBytes items = std::as_writable_bytes(std::span(leaf));
      copy_bytes(items, lists.first(items.size()));
      lists = lists.subspan(items.size());
    } else if constexpr (std::is_same_v<Leaf, bool>) {
      good = good && word <= 1;
      leaf = word == 1;
    } else {
      good = good && word <= UINT64_MAX >> (64 - 8 * sizeof leaf);
      std::memcpy(static_cast<void*>(&leaf), &word, sizeof leaf);
    }
  });
  return good;
}

/// Calls `handle(message, payload)` for each message of a pack. False if it stopped at one that is malformed.
template <typename T, typename Handle>
[[nodiscard]] bool for_each(Bytes in, Handle&& handle) {
  const size_t count = in.empty() ? 0 : std::to_integer<size_t>(in.front());
  if (count < 2 || count > kMostWords) return false;
  in = in.subspan(1);
  Words words{};
  for (size_t taken = 0; !in.empty(); ++taken) {
    if (taken == kMostMessages || !take_words(in, count, words)) return false;
    const uint64_t size = words[0];
    const uint64_t payload_size = words[1];
    T message{};
    if (size > in.size() || payload_size > size ||
        !fill(message, words, count, in.subspan(payload_size, size - payload_size)))
      return false;
    handle(message, in.first(payload_size));
    in = in.subspan(size);
  }
  return true;
}

}  // namespace pagepool::codec::packed
