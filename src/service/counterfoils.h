#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "runtime/system.h"

namespace pagepool {

inline constexpr const char* kCounterfoilsFile = "counterfoils";

/// The file beside a server's memory that has each shard's BlockSource::counterfoil. A shard's file that is
/// put back from a copy then lacks the latest change. To match, this file would have to be put back too, and
/// that shows in what the kernel says of it: it is written only through a mapping, which moves no time stamp.
class Counterfoils {
 public:
  /// `file` may be empty. Throws Error if there is no memory for it.
  explicit Counterfoils(Descriptor file);
  ~Counterfoils();
  Counterfoils(const Counterfoils&) = delete;
  Counterfoils& operator=(const Counterfoils&) = delete;

  /// Whether the file had been written or replaced since the last vouch() when it was opened, and has not
  /// been cleared. No counterfoil may then be used.
  [[nodiscard]] bool is_put_back() const;
  /// If only its time of modification speaks against the file, the right one, as `touch -d` takes it.
  [[nodiscard]] std::optional<std::string> expected_time() const;
  /// Sets every counterfoil to zero, if is_put_back().
  void clear_if_put_back() const;
  /// Notes that the file, as it is now, is the original.
  void vouch() const;
  /// The same, unless is_put_back().
  void renew() const;

  [[nodiscard]] uint64_t& of(uint32_t shard) const;
  /// Whether no shard has memory that is worth inheriting.
  [[nodiscard]] bool are_clear() const;

 private:
  struct Content;

  Descriptor file_;
  Content* content_ = nullptr;
  mutable std::mutex mutex_;
  mutable bool is_put_back_ = false;
};

}  // namespace pagepool
