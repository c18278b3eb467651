// Preloaded into a process to make its CLOCK_BOOTTIME miss a pause, as a paused virtual machine's may.
// $MISSED_TIME_FILE holds the nanoseconds missed so far. The test raises it while the process is stopped.
// With $SHARED_CLOCK, the path of a network namespace, it also claims to have that machine's clock.
// With $PAUSES_ARE_RESTORES it is in another time namespace after a pause, as it would be after CRIU's.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

const std::atomic<int64_t>& map_missed_time() {
  const char* path = secure_getenv("MISSED_TIME_FILE");
  if (path == nullptr) std::abort();
  void* memory = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
  if (memory == MAP_FAILED) std::abort();
  return *static_cast<const std::atomic<int64_t>*>(memory);
}

int64_t missed_time() {
  static const std::atomic<int64_t>& missed = map_missed_time();
  return missed.load();
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_BOOTTIME) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  int64_t before = 0;
  // A pause between the two readings would make the clock jump.
  do {
    before = missed_time();
    syscall(SYS_clock_gettime, clock, time);
  } while (before != missed_time());
  const int64_t shown = time->tv_sec * kSecond + time->tv_nsec - before;
  *time = {shown / kSecond, shown % kSecond};
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t readlink(const char* path, char* target, size_t size) noexcept {
  const char* shared = secure_getenv("SHARED_CLOCK");
  if (shared != nullptr && std::string_view(path).ends_with("/ns/net")) path = shared;
  const bool restored = secure_getenv("PAUSES_ARE_RESTORES") != nullptr && missed_time() != 0;
  if (restored && std::string_view(path).ends_with("/ns/time")) path = "/proc/self/ns/uts";
  return syscall(SYS_readlinkat, AT_FDCWD, path, target, size);
}
