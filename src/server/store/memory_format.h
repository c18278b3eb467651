// How a shard's memory is laid out. Another release may read it, so this is a stored format:
// docs/internals/protocol/memory.md describes it, and docs/internals/formats.md says how it may change.
#pragma once

#include <array>
#include <bit>

#include "base/mix.h"
#include "protocol/ids.h"
#include "protocol/names.h"
#include "protocol/steps.h"
#include "server/block_source.h"

namespace pagepool {

inline constexpr uint64_t kMemoryMagic = 0x6c6f6f7065676170;  // "pagepool"
/// No two versions may differ in one bit only, since that is taken for a flip.
inline constexpr uint32_t kMemoryVersion = 1;

/// A block's number times kBlockPages, plus the frame's place in the block.
using FrameId = uint32_t;
inline constexpr FrameId kNoFrame = 0;

using PageBuffer = std::array<std::byte, kPageSize>;

/// Where the page of an unfinished write is: in a frame, or at the end of the root.
using SheetId = FrameId;
inline constexpr SheetId kNoSheet = kNoFrame;
inline constexpr SheetId kFirstRootSheet = 1U << 31U;

/// Says what a frame holds. It is all zeros if the frame is free.
struct Stamp {
  /// The owner of a frame that holds cells. Its key is then its place in the ledger.
  static constexpr uint32_t kLedger = (1U << 31U) - 1;
  static constexpr uint32_t kSheet = kLedger - 1;

  PageKey key = 0;
  Version version;
  uint32_t checksum = 0;
  uint32_t owner : 31 = 0;  ///< The id of the shard whose copy it is.
  uint32_t is_suspect : 1 = 0;

  bool operator==(const Stamp&) const = default;
};

/// A block starts with a stamp for each of its pages. The pages that those take up are no frames, and the
/// place of their stamps holds the BlockLabel.
inline constexpr uint32_t kStampPages = kBlockPages * sizeof(Stamp) / kPageSize;
inline constexpr uint32_t kBlockFrames = kBlockPages - kStampPages;

struct BlockLabel {
  [[nodiscard]] static BlockLabel of(uint32_t number) { return {number, ~number, number, mix_bits(~number)}; }

  uint32_t number = 0;
  uint32_t complement = 0;  ///< Of `number`, if the block is in use.
  // These settle which number is right. Release 0.4.0 leaves them zero.
  uint64_t again = 0;
  uint64_t hash = 0;

  bool operator==(const BlockLabel&) const = default;
};

using CellId = uint32_t;
inline constexpr CellId kNoCell = UINT32_MAX;

/// A *note* is a list of words that belongs to one of the shard's ids. These are its words:
enum class NoteKind : uint8_t {
  kMore,      ///< No note, but further words of one.
  kWrite,     ///< A WriteRecord's key, client, sequence, version and findings.
  kConflict,  ///< Likewise.
  kMember,    ///< Life, term, index, longest read lease and mark, scrubber's place, and heartbeats.
  kLineage,   ///< The two ends of a range, and the former replica in its placement.
  kDraft,     ///< As for kWrite, with more before and after the findings: see Drafts::add().
};

/// Holds a note, or a part of one.
struct Cell {
  ShardId owner{};  ///< None if it is free.
  ShardId heir{};   ///< If `is_passing`, it replaces the owner once MemoryTotals::have_passed.
  CellId next = 0;
  NoteKind kind{};
  uint8_t size = 0;  ///< How many of `words` count.
  uint8_t has_next = 0;
  uint8_t is_passing = 0;
  std::array<uint64_t, 6> words{};
};

/// Where a cell is: in a frame, or if that is none, after the Root.
struct CellPlace {
  FrameId frame = kNoFrame;
  uint32_t index = 0;
};

struct MemoryTotals {
  static constexpr uint64_t kPassed = UINT64_MAX;  ///< Release 0.4.0 stores 1.

  uint64_t digest = 0;  ///< The sum of digest_of() over all stamps and cells.
  uint64_t have_passed = 0;
};

struct MemoryChange {
  static constexpr uint8_t kArmed = UINT8_MAX;  ///< Release 0.4.0 stores 1, and no checksum.

  enum class Payload : uint8_t { kNone, kPage, kPatches };
  /// One store sets or clears all of it.
  struct alignas(uint32_t) Shape {
    uint8_t armed = 0;  ///< The change counts, and may be half made.
    uint8_t stamp_count = 0;
    uint8_t has_cell = 0;
    Payload payload{};  ///< What RedoSlot::bytes do to the first of `frames`.
  };

  Shape shape;
  uint32_t size = 0;  ///< Of RedoSlot::bytes.
  MemoryTotals totals;
  std::array<FrameId, 2> frames{};
  std::array<Stamp, 2> stamps{};
  CellPlace place;
  uint32_t checksum = 0;  ///< Of the whole, with zero here.
  std::array<uint32_t, 5> unused{};
  Cell cell;
};

/// One change to the memory, written out in full before any of it is made.
struct RedoSlot {
  MemoryChange change;
  std::array<std::byte, kMostStepBytes> bytes{};
};

/// Says which stamps, or which cells, are damaged and how: see follow_change().
struct Parity {
  std::array<uint64_t, 4> moments{};  ///< The sums of their CRCs, times powers of their places' weights.
  std::array<uint64_t, 8> columns{};  ///< The exclusive or of their words.
};

struct Parities {
  Parity stamps;
  Parity cells;
};

/// Release 0.4.0 neither reads nor writes it, so it counts only while `digest` is the Root's.
struct Annex {
  Parities parities;
  uint64_t digest = 0;
};

/// They lie between the root's cells and its sheets.
struct Annexes {
  Annex present;
  Annex next;  ///< Part of the change in the RedoSlot.
};

/// Whose memory it is.
struct Nameplate {
  uint32_t shard_index = 0;
  uint32_t shards = 0;
  std::array<char, kLongestName + 1> server{};

  bool operator==(const Nameplate&) const = default;
};

/// The start of BlockSource::root(), whose rest holds cells and sheets. Every version begins with the first
/// two fields.
struct Root {
  uint64_t magic = 0;  ///< Zero until the rest is valid.
  uint32_t version = 0;
  uint32_t nameplate_checksum = 0;
  Nameplate nameplate;
  std::array<uint64_t, 3> unused{};
  MemoryTotals totals;
  RedoSlot redo;
};

static_assert(sizeof(Stamp) == 32 && sizeof(Cell) == 64 && sizeof(Root) == 8704);
static_assert(sizeof(Root) % kPageSize + sizeof(Annexes) <= kPageSize);
static_assert(std::has_unique_object_representations_v<Root>);

// These give the bytes of a stamp or a cell. A cast would store its small fields and load them as a word,
// which waits for every earlier store, and those miss the cache.
[[nodiscard, gnu::always_inline]] inline std::array<uint64_t, 4> words_of(const Stamp& stamp) {
  return {stamp.key, raw(stamp.version.epoch), stamp.version.count,
          stamp.checksum | (uint64_t{stamp.owner} << 32U) | (uint64_t{stamp.is_suspect} << 63U)};
}
[[nodiscard, gnu::always_inline]] inline std::array<uint64_t, 8> words_of(const Cell& cell) {
  const uint64_t owners = raw(cell.owner) | (uint64_t{raw(cell.heir)} << 32U);
  const uint64_t shape = cell.next | (uint64_t{raw(cell.kind)} << 32U) | (uint64_t{cell.size} << 40U) |
                         (uint64_t{cell.has_next} << 48U) | (uint64_t{cell.is_passing} << 56U);
  const auto& words = cell.words;
  return {owners, shape, words[0], words[1], words[2], words[3], words[4], words[5]};
}

/// A hash that is zero for zeros. It is nearly linear, so flips in two places can cancel.
template <size_t kSize>
[[nodiscard, gnu::always_inline]] inline uint64_t digest_of_words(const std::array<uint64_t, kSize>& words) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const auto fold = [](uint64_t one, uint64_t other) {
    const __uint128_t product = __uint128_t{one} * other;
    return static_cast<uint64_t>(product ^ (product >> 64U));
  };
  uint64_t digest = 0;
#pragma GCC unroll 4
  for (size_t at = 0; at < words.size(); at += 2) {
    const uint64_t salt = kOdd * (at + 1);
    digest += fold(words[at] ^ salt, words[at + 1] ^ (salt + kOdd)) - fold(salt, salt + kOdd);
  }
  return digest;
}
template <typename StampOrCell>
[[nodiscard, gnu::always_inline]] inline uint64_t digest_of(const StampOrCell& item) {
  return digest_of_words(words_of(item));
}

}  // namespace pagepool
