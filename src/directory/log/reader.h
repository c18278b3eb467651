#pragma once

#include <array>

#include "directory/log/format.h"
#include "directory/log/log_keys.h"
#include "directory/table/table.h"

namespace pagepool {

/// Brings a table up to date with the store, one read at a time. Loads the snapshot when the log that it
/// needs is gone.
class LogReader {
 public:
  enum class Progress : uint8_t {
    kBehind,
    kCurrent,  ///< The table is at head().
    kStuck,    ///< For good. problem() says why.
  };

  /// `table` must hold only committed changes, unless start_over() comes first.
  LogReader(StoreKeys keys, Table& table) : keys_(std::move(keys)), table_(table) {}

  /// Discards the table.
  void start_over();
  [[nodiscard]] StoreRead next_read() const;
  [[nodiscard]] Progress on_answer(const StoreAnswer& answer);

  [[nodiscard]] const Head& head() const { return head_; }
  /// The head's bytes, if the store has one.
  [[nodiscard]] const std::optional<std::string>& stored_head() const { return stored_head_; }
  [[nodiscard]] const std::string& problem() const { return problem_; }
  /// A writer that goes on from the table keeps these up to date too.
  [[nodiscard]] LogKeys& log_keys() { return log_keys_; }

 private:
  enum class Stage : uint8_t { kHead, kOldestKey, kSnapshot, kLog };
  static constexpr uint32_t kMostLogKeys = 1024;
  static constexpr uint32_t kMostChunks = 32;

  [[nodiscard]] Progress on_head(const StoreAnswer& answer);
  [[nodiscard]] Progress on_oldest_key(const StoreAnswer& answer);
  [[nodiscard]] Progress on_chunks(const StoreAnswer& answer);
  [[nodiscard]] Progress on_log(const StoreAnswer& answer);
  [[nodiscard]] bool take_head(const StoreAnswer& answer);
  [[nodiscard]] Progress on_gap();
  [[nodiscard]] Progress give_up(std::string problem);

  StoreKeys keys_;
  Table& table_;
  LogKeys log_keys_;
  std::array<uint64_t, 2> snapshots_{};  ///< The indexes of the last two that it has seen.
  Stage stage_ = Stage::kHead;
  Head head_;
  std::optional<std::string> stored_head_;
  uint32_t chunks_read_ = 0;
  uint32_t limit_ = kMostLogKeys;    ///< Shrinks while reads time out, or keys are large.
  std::optional<uint64_t> loading_;  ///< The snapshot that this load began from, until it has caught up.
  std::string problem_;
};

}  // namespace pagepool
