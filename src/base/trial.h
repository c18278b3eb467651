#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdint>
namespace pagepool::trial {
inline volatile uint64_t* words() {
  static volatile uint64_t* const page = [] {
    const int file = open("/dev/shm/trial", O_RDWR);
    if (file < 0) return new uint64_t[512]{};
    auto* found = static_cast<uint64_t*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    close(file);
    return found;
  }();
  return page;
}
inline uint64_t option(int number) { return words()[number]; }
}  // namespace pagepool::trial
