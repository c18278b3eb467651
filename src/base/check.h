#pragma once

#include <fmt/core.h>

#include <string_view>

namespace pagepool {

[[noreturn]] void check_failed(const char* file, int line, const char* condition, std::string_view detail);

}  // namespace pagepool

/// Aborts, in every build, if one of our own invariants is broken. Bad input is refused instead.
#define POOL_CHECK(condition, ...)                      \
  (__builtin_expect(static_cast<bool>(condition), true) \
       ? void()                                         \
       : ::pagepool::check_failed(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))
