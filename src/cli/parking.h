#pragma once

#include <stop_token>

#include "cli/memory_folder.h"
#include "cli/parked_file.h"
#include "server/shard.h"

namespace pagepool {

inline constexpr const char* kDefaultParkDir = "/var/lib/pagepool";
inline constexpr const char* kParkedExtension = ".parked";

/// A device, an inode and the time of its last change. Zeros if there is no file.
using FileIdentity = std::tuple<uint64_t, uint64_t, int64_t>;

/// The file on disk that holds a server's memory while its machine is off. No shard may be running while it
/// is written or read.
class Parking {
 public:
  Parking(const std::filesystem::path& dir, const std::string& name, MemoryFolder& memory);

  [[nodiscard]] static std::filesystem::path path_of(const std::filesystem::path& dir,
                                                     const std::string& name) {
    return dir / (name + kParkedExtension);
  }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] Keeping keeping() const;
  /// Whether the file would outlast a power cut. It looks afresh, where keeping() remembers.
  [[nodiscard]] bool has_disk() const;
  /// Takes the room that park() would need now, or gives it back. keeping() has the outcome.
  void reserve(bool is_wanted) const;
  /// Returns the bytes that it wrote, once they would outlast a loss of power. Throws if it is cancelled.
  uint64_t park(uint64_t stop, size_t stretches_in_piece = kStretchesInPiece,
                const std::stop_token& cancel = {}, const std::vector<Vintage>& vintages = {}) const;
  /// Those that the file was parked with. Nothing unless there is a file that was finished.
  [[nodiscard]] std::optional<std::vector<Vintage>> vintages() const;
  /// There is a file, and the memory has nothing that may be newer.
  [[nodiscard]] bool is_due_back() const;
  /// Throws DamagedParking if it cannot read all that was parked. The memory is empty after any failure.
  /// With `stop`, it then still counts as parked for that.
  uint64_t unpark(uint64_t stop = 0) const;
  /// Throws DamagedParking if unpark() would, and leaves the memory alone.
  void verify() const;
  /// What park() or unpark() last did, even in an earlier process, unless discard() came after.
  [[nodiscard]] Parked state() const;
  /// Has memory that is parked count as read back, which would not change it.
  void count_as_unparked() const;
  /// Returns a call, for any thread, that ends that state at once. Deleting the file takes too long for a
  /// shard.
  [[nodiscard]] std::function<void()> unmarker() const;
  void discard() const;
  [[nodiscard]] FileIdentity file_identity() const;

 private:
  uint64_t read_back() const;
  void mark_as_on_disk(uint64_t stop) const;

  std::filesystem::path path_;
  MemoryFolder& memory_;
  /// The device and size of the last file system that was found to be on a disk, which can take a write.
  mutable std::pair<uint64_t, uint64_t> known_disk_;
  mutable bool is_shared_ = false;  ///< Of that one.
  mutable Descriptor reserved_;     ///< A file with no name, so that its room is free once the process ends.
  mutable Reservation reservation_ = Reservation::kNone;
};

}  // namespace pagepool
