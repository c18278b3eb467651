#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace pagepool {

void check_failed(const char* file, int line, const char* condition, std::string_view detail) {
  fmt::print(stderr, "{}:{}: broken invariant `{}`: {}\n", file, line, condition, detail);
  std::abort();
}

}  // namespace pagepool
