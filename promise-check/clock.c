// Preloaded. CLOCK_BOOTTIME runs at the rate, and misses the time, that $PC_CLOCK holds: three int64 of
// parts per million, base and nanoseconds missed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t* file;
static int (*real)(clockid_t, struct timespec*);
__attribute__((constructor)) static void init(void) {
  int fd = open(getenv("PC_CLOCK"), O_RDONLY);
  file = mmap(0, 24, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
  real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t clock, struct timespec* t) {
  if (!real) init();
  if (clock != CLOCK_BOOTTIME) return real(clock, t);
  int64_t missed;
  do { missed = file[2]; real(clock, t); } while (missed != file[2]);
  int64_t now = t->tv_sec * 1000000000LL + t->tv_nsec;
  now += (int64_t)((__int128)(now - file[1]) * file[0] / 1000000) - missed;
  t->tv_sec = now / 1000000000, t->tv_nsec = now % 1000000000;
  return 0;
}
