// How a command passes back the cost that its dry run has shown, and that an operator has agreed to.
#pragma once

#include <fmt/core.h>

#include <string>

#include "base/bytes.h"

namespace pagepool {

/// A longer list goes as its fingerprint, which agrees to just that cost. Three fit in a call.
inline constexpr size_t kLongestAgreedList = 1200;

/// Of a list's compact JSON.
[[nodiscard]] inline std::string fingerprint_of_list(const std::string& text) {
  return fmt::format("{}:{:08x}", text.size(), crc32c(std::as_bytes(std::span(text))));
}

}  // namespace pagepool
