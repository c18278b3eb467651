// A parked file has the stretches of the memory's files one after the other, then their index, and a trailer.
#include "cli/parking.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <atomic>
#include <future>

#include "base/mix.h"
#include "cli/daemon.h"
#include "pagepool/pagepool.hpp"
#include "protocol/codec.h"
#include "protocol/parked_index.h"
#include "runtime/own_clock.h"
#include "service/counterfoils.h"

namespace pagepool {
namespace {

constexpr uint64_t kStretchBytes = 8U << 20U;
constexpr size_t kStretchesAtOnce = 8;
constexpr uint32_t kMostIndexBytes = 256U << 20U;
constexpr uint64_t kParkedMagic = 0x31'64'65'6b'72'61'70'70;  // "pparked1"
/// This file is in the memory while the others are incomplete.
constexpr const char* kUnparkingMark = "unparking";
/// And this one while the others are as on disk. Its size, which takes no memory, is one more than the number
/// of the stop, or one if they were read back.
constexpr const char* kOnDiskMark = "on-disk";

struct Trailer {
  uint32_t index_bytes = 0;
  uint32_t index_checksum = 0;
  uint64_t magic = kParkedMagic;
};

enum class Way : bool { kToDisk, kToMemory };

uint64_t whole_pages(uint64_t bytes) { return (bytes + kPageSize - 1) / kPageSize * kPageSize; }

/// Lists what is not a hole, and returns its size.
uint64_t list_stretches(const MemoryFolder& memory, ParkedIndex& index) {
  uint64_t place = 0;
  for (const auto& [name, file] : memory.files()) {
    ParkedFile& listed = index.files.emplace_back(ParkedFile{name, size_of_file(file, name)});
    for (off_t at = 0; (at = lseek(file.get(), at, SEEK_DATA)) >= 0;) {
      const off_t hole = lseek(file.get(), at, SEEK_HOLE);
      if (hole < 0) break;
      while (at < hole) {
        const uint64_t bytes = std::min(whole_pages(hole - at), kStretchBytes);
        listed.stretches.push_back({static_cast<uint64_t>(at), bytes, std::exchange(place, place + bytes)});
        at += static_cast<off_t>(bytes);
      }
    }
    if (errno != ENXIO) throw_errno("cannot read " + name);
  }
  return place;
}

/// The disk reads or writes the memory itself. Returns the checksum.
uint32_t copy_stretch(Way way, const Descriptor& memory, const Descriptor& disk,
                      const ParkedStretch& stretch) {
  void* mapped = mmap(nullptr, stretch.bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory.get(),
                      static_cast<off_t>(stretch.offset));
  if (mapped == MAP_FAILED) throw_errno("cannot map the memory");
  const std::shared_ptr<void> mapping(mapped, [&](void* start) { munmap(start, stretch.bytes); });
  const MutableBytes bytes(static_cast<std::byte*>(mapped), stretch.bytes);
  for (size_t done = 0; done < bytes.size();) {
    const auto at = static_cast<off_t>(stretch.place + done);
    const ssize_t count = way == Way::kToDisk ? pwrite(disk.get(), &bytes[done], bytes.size() - done, at)
                                              : pread(disk.get(), &bytes[done], bytes.size() - done, at);
    if (count < 0 && errno == EFAULT) throw Error(Status::no_space, "the memory is full");
    if (count < 0 && way == Way::kToDisk) throw_errno("cannot write");
    if (count <= 0) throw DamagedParking("a part of it cannot be read");
    done += count;
  }
  return crc32c(bytes);
}

void copy_all(Way way, const MemoryFolder& memory, const std::filesystem::path& path, ParkedIndex& index) {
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
      const uint32_t checksum = copy_stretch(way, *work[taken].first, disk, stretch);
      if (std::exchange(stretch.checksum, checksum) != checksum && way == Way::kToMemory)
        throw DamagedParking(fmt::format("the checksum from byte {} is wrong", stretch.place));
    }
  };
  std::vector<std::future<void>> threads(kStretchesAtOnce);
  for (auto& thread : threads) thread = std::async(std::launch::async, copy_some);
  for (auto& thread : threads) thread.get();
}

// A stretch takes its memory before it is read.
bool is_well_formed(const ParkedFile& file) {
  return file.name.find('/') == std::string::npos &&
         std::ranges::all_of(file.stretches,
                             [](const ParkedStretch& each) { return each.bytes <= kStretchBytes; });
}

ParkedIndex read_index(const std::filesystem::path& path) {
  const Descriptor disk = open_file(path, O_RDONLY);
  auto at = static_cast<off_t>(size_of_file(disk, path));
  const auto read_before = [&](MutableBytes room) {
    at -= std::ssize(room);
    return pread(disk.get(), room.data(), room.size(), at) == std::ssize(room);
  };
  Trailer trailer;
  if (!read_before(std::as_writable_bytes(std::span(&trailer, 1))) || trailer.magic != kParkedMagic ||
      trailer.index_bytes > kMostIndexBytes)
    throw DamagedParking("it does not end as parked memory does");
  std::vector<std::byte> encoded(trailer.index_bytes);
  const bool is_sound = read_before(encoded) && crc32c(encoded) == trailer.index_checksum;
  const auto index = is_sound ? codec::decode<ParkedIndex>(encoded) : std::nullopt;
  if (!index || !std::ranges::all_of(index->files, is_well_formed))
    throw DamagedParking("its index is damaged");
  return *index;
}

void give_up_unparking(MemoryFolder& memory) {
  memory.remove_files(kUnparkingMark);
  memory.remove(kUnparkingMark);
}

}  // namespace

Parking::Parking(const std::filesystem::path& dir, const std::string& name, MemoryFolder& memory)
    : path_(dir / (name + kParkedExtension)), memory_(memory) {
  if (memory_.files().contains(kUnparkingMark)) give_up_unparking(memory_);
}

Keeping Parking::keeping() const {
  constexpr uint64_t kSector = 512;
  Keeping keeping{.outlives_process = !memory_.path().empty(), .is_supervised = is_a_unit()};
  struct stat entry {};
  for (const auto& [name, file] : memory_.files()) {
    if (fstat(file.get(), &entry) == 0) keeping.needed_bytes += entry.st_blocks * kSector;
    // As when a user's files in /dev/shm are removed at logout.
    if (entry.st_nlink == 0) keeping.outlives_process = false;
  }
  keeping.needed_bytes += keeping.needed_bytes / 1024;  // For the index.
  const std::filesystem::path dir = path_.parent_path();
  struct statvfs disk {};
  if (access(dir.c_str(), W_OK) != 0 || statvfs(dir.c_str(), &disk) != 0 || stat(dir.c_str(), &entry) != 0)
    return keeping;
  static const uint64_t boot = own_boot();
  keeping.disk = mix_bits(boot + entry.st_dev) | 1U;
  keeping.free_bytes = disk.f_bavail * disk.f_frsize;
  return keeping;
}

// It is written in place, since the disk may not hold two. Only the trailer makes it count.
uint64_t Parking::park(uint64_t stop) const {
  discard();
  ParkedIndex index;
  const uint64_t bytes = list_stretches(memory_, index);
  const Descriptor disk = open_file(path_, O_WRONLY | O_CREAT | O_EXCL);
  // Writes that make a file longer wait for each other.
  resize_file(disk, bytes, path_);
  std::ignore = fallocate(disk.get(), 0, 0, static_cast<off_t>(bytes));
  copy_all(Way::kToDisk, memory_, path_, index);

  const std::string text = codec::encode(index);
  const Bytes encoded = std::as_bytes(std::span(text));
  const Trailer trailer{static_cast<uint32_t>(encoded.size()), crc32c(encoded)};
  seek_file(disk, bytes, path_);
  write_fully(disk, encoded, path_);
  write_fully(disk, std::as_bytes(std::span(&trailer, 1)), path_);
  sync_file(disk, path_);
  sync_folder(path_.parent_path());
  mark_as_on_disk(stop);
  return bytes;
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

bool Parking::is_due_back() const {
  if (access(path_.c_str(), F_OK) != 0) return false;
  const Counterfoils counterfoils(memory_.open(kCounterfoilsFile));
  counterfoils.clear_if_put_back();
  return counterfoils.are_clear();
}

uint64_t Parking::unpark() const {
  std::ignore = memory_.open(kUnparkingMark);
  memory_.remove_files(kUnparkingMark);
  try {
    const uint64_t bytes = read_back();
    Counterfoils(memory_.open(kCounterfoilsFile))
        .vouch();  // Its ids had ended when it was parked, and the pool knows of any later one.
    mark_as_on_disk(0);
    memory_.remove(kUnparkingMark);
    return bytes;
  } catch (...) {
    give_up_unparking(memory_);
    throw;
  }
}

uint64_t Parking::read_back() const {
  ParkedIndex index = read_index(path_);
  uint64_t bytes = 0;
  for (const ParkedFile& file : index.files) {
    resize_file(memory_.open(file.name), file.bytes, file.name);
    for (const ParkedStretch& stretch : file.stretches) bytes += stretch.bytes;
  }
  copy_all(Way::kToMemory, memory_, path_, index);
  return bytes;
}

}  // namespace pagepool
