#include "cli/parking.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <atomic>
#include <future>

#include "base/mix.h"
#include "cli/daemon.h"
#include "pagepool/pagepool.hpp"
#include "runtime/own_clock.h"
#include "service/counterfoils.h"
#include "service/disk_kind.h"

namespace pagepool {
namespace {

constexpr size_t kStretchesAtOnce = 8;
/// A cancel waits for the writes that are under way.
constexpr size_t kLongestWrite = 512U << 10U;
/// This file is in the memory while the others are incomplete.
constexpr const char* kUnparkingMark = "unparking";
/// And this one while the others are as on disk. Its size, which takes no memory, is one more than the number
/// of the stop, or one if they were read back.
constexpr const char* kOnDiskMark = "on-disk";

enum class Way : bool { kToDisk, kToMemory };

uint64_t whole_pages(uint64_t bytes) { return (bytes + kPageSize - 1) / kPageSize * kPageSize; }

/// Gives `take` the offset and size of each stretch that is not a hole.
void list_stretches(const std::string& name, const Descriptor& file,
                    const std::function<void(uint64_t, uint64_t)>& take) {
  for (off_t at = 0; (at = lseek(file.get(), at, SEEK_DATA)) >= 0;) {
    const off_t hole = lseek(file.get(), at, SEEK_HOLE);
    if (hole < 0) break;
    while (at < hole) {
      const uint64_t bytes = std::min(whole_pages(hole - at), kStretchBytes);
      take(at, bytes);
      at += static_cast<off_t>(bytes);
    }
  }
  if (errno != ENXIO) throw_errno("cannot read " + name);
}

/// The disk reads or writes the memory itself. Returns the checksum.
uint32_t copy_stretch(Way way, const Descriptor& memory, const Descriptor& disk, const ParkedStretch& stretch,
                      const std::stop_token& cancel) {
  void* mapped = mmap(nullptr, stretch.bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory.get(),
                      static_cast<off_t>(stretch.offset));
  if (mapped == MAP_FAILED) throw_errno("cannot map the memory");
  const std::shared_ptr<void> mapping(mapped, [&](void* start) { munmap(start, stretch.bytes); });
  const MutableBytes bytes(static_cast<std::byte*>(mapped), stretch.bytes);
  for (size_t done = 0; done < bytes.size();) {
    if (cancel.stop_requested()) throw std::runtime_error("the stop is cancelled");
    const auto at = static_cast<off_t>(stretch.place + done);
    const ssize_t count = way == Way::kToDisk ? pwrite(disk.get(), &bytes[done],
                                                       std::min(bytes.size() - done, kLongestWrite), at)
                                              : pread(disk.get(), &bytes[done], bytes.size() - done, at);
    if (count < 0 && errno == EFAULT) throw Error(Status::no_space, "the memory is full");
    if (count < 0 && way == Way::kToDisk) throw_errno("cannot write");
    if (count <= 0) throw DamagedParking("a part of it cannot be read");
    done += count;
  }
  return crc32c(bytes);
}

void copy_all(Way way, const MemoryFolder& memory, const std::filesystem::path& path, ParkedIndex& index,
              const std::stop_token& cancel = {}) {
  const Descriptor disk = open_file(path, way == Way::kToDisk ? O_WRONLY : O_RDONLY);
  // The kernel's cache has no room beside the pages. A file system that refuses is only slower.
  fcntl(disk.get(), F_SETFL, O_DIRECT);
  std::vector<std::pair<const Descriptor*, ParkedStretch*>> work;
  for (ParkedFile& file : index.files) {
    for (ParkedStretch& stretch : file.stretches) work.emplace_back(&memory.files().at(file.name), &stretch);
  }
  std::atomic<size_t> next = 0;
  const auto copy_some = [&] {
    for (size_t taken = next++; taken < work.size(); taken = next++) {
      ParkedStretch& stretch = *work[taken].second;
      const uint32_t checksum = copy_stretch(way, *work[taken].first, disk, stretch, cancel);
      if (std::exchange(stretch.checksum, checksum) != checksum && way == Way::kToMemory)
        throw DamagedParking(fmt::format("the checksum from byte {} is wrong", stretch.place));
    }
  };
  std::vector<std::future<void>> threads(kStretchesAtOnce);
  for (auto& thread : threads) thread = std::async(std::launch::async, copy_some);
  for (auto& thread : threads) thread.get();
}

/// Returns the size of the stretches.
uint64_t write_pieces(const MemoryFolder& memory, const std::filesystem::path& path,
                      size_t stretches_in_piece, const std::stop_token& cancel,
                      const std::vector<Vintage>& vintages) {
  const Descriptor disk = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  ParkedIndex index;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t total = 0;
  size_t stretches = 0;
  const auto write_piece = [&](bool is_last) {
    // Writes that make a file longer wait for each other.
    resize_file(disk, end, path);
    std::ignore = fallocate(disk.get(), 0, static_cast<off_t>(start), static_cast<off_t>(end - start));
    copy_all(Way::kToDisk, memory, path, index, cancel);
    total += end - start;
    start = end = end_piece(path, std::exchange(index, {}), start, end, is_last);
    stretches = 0;
  };
  for (const auto& [name, file] : memory.files()) {
    const ParkedFile listed{name, size_of_file(file, name)};
    index.files.push_back(listed);
    list_stretches(name, file, [&](uint64_t offset, uint64_t bytes) {
      if (stretches == stretches_in_piece) {
        write_piece(false);
        index.files.push_back(listed);
      }
      index.files.back().stretches.push_back({offset, bytes, std::exchange(end, end + bytes)});
      ++stretches;
    });
  }
  index.vintages = vintages;
  write_piece(true);
  sync_file(disk, path);
  sync_folder(path.parent_path());
  return total;
}

uint64_t room_taken_by(const std::filesystem::path& file) {
  struct stat entry {};
  return stat(file.c_str(), &entry) == 0 ? entry.st_blocks * uint64_t{S_BLKSIZE} : 0;
}

void give_up_unparking(MemoryFolder& memory) {
  memory.remove_files(kUnparkingMark);
  memory.remove(kUnparkingMark);
}

}  // namespace

Parking::Parking(const std::filesystem::path& dir, const std::string& name, MemoryFolder& memory)
    : path_(path_of(dir, name)), memory_(memory) {
  if (memory_.files().contains(kUnparkingMark)) give_up_unparking(memory_);
}

Keeping Parking::keeping() const {
  Keeping keeping{
      .outlives_process = !memory_.path().empty(), .is_supervised = is_a_unit(), .reservation = reservation_};
  struct stat entry {};
  for (const auto& [name, file] : memory_.files()) {
    // As when a user's files in /dev/shm are removed at logout.
    if (fstat(file.get(), &entry) == 0 && entry.st_nlink == 0 &&
        std::exchange(keeping.outlives_process, false))
      keeping.is_deleted = true;
  }
  keeping.needed_bytes = memory_.held_bytes();
  keeping.needed_bytes += keeping.needed_bytes / 1024;  // For the index.
  const std::filesystem::path dir = path_.parent_path();
  struct statfs disk {};
  if (access(dir.c_str(), W_OK) != 0 || statfs(dir.c_str(), &disk) != 0 || stat(dir.c_str(), &entry) != 0)
    return keeping;
  if (const std::pair<uint64_t, uint64_t> mount(entry.st_dev, disk.f_blocks); known_disk_ != mount) {
    if (may_lie_in_memory(dir)) return keeping;
    known_disk_ = mount;
    is_shared_ = may_be_shared(dir);
  }
  static const uint64_t boot = own_boot();
  // Each overlay and each subvolume has a device number of its own, but the size of the disk below it.
  const bool is_a_view = disk.f_type == OVERLAYFS_SUPER_MAGIC || disk.f_type == BTRFS_SUPER_MAGIC;
  // And an export has nothing but its size in common from one mount of it to the next.
  const uint64_t name =
      is_shared_ ? disk.f_blocks * disk.f_frsize : boot + (is_a_view ? disk.f_blocks : entry.st_dev);
  keeping.disk = mix_bits(name) | 1U;
  keeping.free_bytes = disk.f_bavail * disk.f_frsize;
  keeping.free_bytes += room_taken_by(path_);  // Parking deletes that first.
  return keeping;
}

bool Parking::has_disk() const {
  known_disk_ = {};
  return keeping().disk != 0;
}

void Parking::reserve(bool is_wanted) const {
  if (is_wanted && reservation_ == Reservation::kNone) known_disk_ = {};  // It may have been mounted anew.
  if (is_wanted && reservation_ == Reservation::kUnsupported) return;
  Descriptor file = std::exchange(reserved_, Descriptor());
  reservation_ = is_wanted ? Reservation::kRefused : Reservation::kNone;
  if (!is_wanted) return;
  const Keeping now = keeping();
  // An attempt that fails would fill the disk for a moment.
  if (now.disk == 0 || now.needed_bytes > now.free_bytes + (file ? size_of_file(file, path_) : 0)) return;
  const auto bytes = static_cast<off_t>(now.needed_bytes - std::min(now.needed_bytes, room_taken_by(path_)));
  if (!file) file = make_nameless_file(path_.parent_path());
  if (file && (bytes == 0 || fallocate(file.get(), 0, 0, bytes) == 0)) {
    reserved_ = std::move(file);
    reservation_ = Reservation::kHeld;
  } else if (errno != ENOSPC && errno != EDQUOT) {
    reservation_ = Reservation::kUnsupported;
  }
}

// It is written in place, since the disk may not hold two. Only the last trailer makes it count.
uint64_t Parking::park(uint64_t stop, size_t stretches_in_piece, const std::stop_token& cancel,
                       const std::vector<Vintage>& vintages) const {
  discard();
  reserve(false);
  std::ignore = memory_.open(kOnDiskMark);  // Now, so that no finished file is given up for lack of it.
  const uint64_t bytes = write_pieces(memory_, path_, stretches_in_piece, cancel, vintages);
  read_pieces(path_, [](ParkedIndex& /*index*/) {});
  if (!has_disk()) throw std::runtime_error("its folder may not outlast a power cut");
  mark_as_on_disk(stop);
  return bytes;
}

std::optional<std::vector<Vintage>> Parking::vintages() const try {
  std::optional<std::vector<Vintage>> found;
  if (access(path_.c_str(), F_OK) != 0) return found;
  read_pieces(path_, [&](ParkedIndex& index) {
    if (!found) found = std::move(index.vintages);
  });
  return found;
} catch (const DamagedParking&) {
  return std::nullopt;
}

void Parking::mark_as_on_disk(uint64_t stop) const {
  resize_file(memory_.open(kOnDiskMark), stop + 1, kOnDiskMark);
}

Parked Parking::state() const {
  const auto mark = memory_.files().find(kOnDiskMark);
  if (mark == memory_.files().end() || access(path_.c_str(), F_OK) != 0) return {};
  const uint64_t size = size_of_file(mark->second, kOnDiskMark);
  if (size == 0) return {};
  return {size - 1, size == 1};
}

void Parking::count_as_unparked() const {
  if (state().stop != 0) mark_as_on_disk(0);
}

std::function<void()> Parking::unmarker() const {
  if (!memory_.files().contains(kOnDiskMark)) return [] {};
  return [mark = std::make_shared<Descriptor>(memory_.open(kOnDiskMark))] {
    resize_file(*mark, 0, kOnDiskMark);
  };
}

void Parking::discard() const {
  memory_.remove(kOnDiskMark);
  unlink(path_.c_str());
}

FileIdentity Parking::file_identity() const {
  struct stat entry {};
  std::ignore = stat(path_.c_str(), &entry);
  return {entry.st_dev, entry.st_ino, entry.st_ctim.tv_sec * 1'000'000'000 + entry.st_ctim.tv_nsec};
}

bool Parking::is_due_back() const {
  if (access(path_.c_str(), F_OK) != 0) return false;
  const Counterfoils counterfoils(memory_.open(kCounterfoilsFile));
  counterfoils.clear_if_put_back();
  return counterfoils.are_clear();
}

uint64_t Parking::unpark(uint64_t stop) const {
  std::ignore = memory_.open(kUnparkingMark);
  memory_.remove_files(kUnparkingMark);
  try {
    const uint64_t bytes = read_back();
    Counterfoils(memory_.open(kCounterfoilsFile))
        .vouch();  // Its ids had ended when it was parked, and the pool knows of any later one.
    mark_as_on_disk(stop);
    memory_.remove(kUnparkingMark);
    return bytes;
  } catch (...) {
    give_up_unparking(memory_);
    throw;
  }
}

void Parking::verify() const {
  const Descriptor disk = open_file(path_, O_RDONLY);
  std::vector<std::byte> room(kStretchBytes);
  const auto is_sound = [&](const ParkedStretch& stretch) {
    const ssize_t count = pread(disk.get(), room.data(), stretch.bytes, static_cast<off_t>(stretch.place));
    return std::cmp_equal(count, stretch.bytes) &&
           crc32c(Bytes(room).first(stretch.bytes)) == stretch.checksum;
  };
  read_pieces(path_, [&](const ParkedIndex& index) {
    for (const ParkedFile& file : index.files) {
      if (!std::ranges::all_of(file.stretches, is_sound)) throw DamagedParking("a part of it is wrong");
    }
  });
}

uint64_t Parking::read_back() const {
  uint64_t bytes = 0;
  read_pieces(path_, [&](ParkedIndex& index) {
    for (const ParkedFile& file : index.files) {
      resize_file(memory_.open(file.name), file.bytes, file.name);
      for (const ParkedStretch& stretch : file.stretches) bytes += stretch.bytes;
    }
    copy_all(Way::kToMemory, memory_, path_, index);
  });
  return bytes;
}

}  // namespace pagepool
