#include "runtime/vmclock.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <system_error>

#include "runtime/system.h"

namespace pagepool {
namespace {

/// Of `struct vmclock_abi` in <linux/vmclock-abi.h>, which is little-endian, and newer than our build hosts.
struct Page {
  static constexpr uint32_t kMagic = 0x4b4c4356;
  static constexpr uint64_t kHasGeneration = 1U << 8U;

  uint32_t magic;
  uint32_t size;
  std::array<uint64_t, 2> version_and_disruptions;
  uint64_t flags;
  std::array<uint64_t, 9> time;
  uint64_t generation;
};
static_assert(offsetof(Page, flags) == 24 && offsetof(Page, generation) == 104);

}  // namespace

Generation own_generation(const std::function<void(std::string_view)>& log) {
  const char* named = std::getenv("PAGEPOOL_VMCLOCK");  // NOLINT(concurrency-mt-unsafe): we never set it.
  const char* path = named != nullptr ? named : "/dev/vmclock0";
  const Descriptor device(open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!device && errno == ENOENT && named == nullptr) return {};
  struct stat file {};
  if (device && fstat(device.get(), &file) == 0 && S_ISREG(file.st_mode) && file.st_size == 0) return {};
  // The driver maps nothing but one whole page.
  void* mapped = device ? mmap(nullptr, getpagesize(), PROT_READ, MAP_SHARED, device.get(), 0) : MAP_FAILED;
  if (mapped == MAP_FAILED) {
    log(fmt::format("cannot read {}, which would show a return to a snapshot: {}", path,
                    std::generic_category().message(errno)));
    return {};
  }
  const volatile Page& page = *static_cast<const Page*>(mapped);
  if (page.magic == Page::kMagic && page.size >= sizeof(Page) && (page.flags & Page::kHasGeneration) != 0)
    return Generation(page.generation);
  munmap(mapped, getpagesize());
  return {};
}

}  // namespace pagepool
