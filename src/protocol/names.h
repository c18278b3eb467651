// The rule for the names of clients, regions, servers and zones.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <string>
#include <string_view>

namespace pagepool {

inline constexpr size_t kLongestName = 255;
inline constexpr std::string_view kNameRule = "must have 1 to 255 bytes and no control characters";

[[nodiscard]] inline bool is_valid_name(std::string_view name) {
  const auto is_control = [](unsigned char letter) { return letter < ' ' || letter == '\x7f'; };
  return !name.empty() && name.size() <= kLongestName && std::ranges::none_of(name, is_control);
}

/// Spells U+0080 to U+009F as JSON may. A terminal obeys these too, and a name may have them.
[[nodiscard]] inline std::string escape_c1_controls(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    if (code >= 0x80 && code <= 0x9f && escaped.ends_with('\xc2')) {
      escaped.pop_back();
      escaped += fmt::format("\\u{:04x}", code);
    } else {
      escaped += letter;
    }
  }
  return escaped;
}

[[nodiscard]] inline bool is_numeral(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

/// A new name must be, so that it can be typed and put in JSON. One that is stored already need not.
[[nodiscard]] inline bool is_utf8(std::string_view text) {
  for (size_t at = 0; at < text.size();) {
    const auto first = static_cast<unsigned char>(text[at++]);
    const int length = std::countl_one(first);
    if (length == 0) continue;
    if (length == 1 || length > 4) return false;
    char32_t code = first & (0x7fU >> length);
    for (int read = 1; read < length; ++read) {
      if (at == text.size() || std::countl_one(static_cast<unsigned char>(text[at])) != 1) return false;
      code = code << 6U | (static_cast<unsigned char>(text[at++]) & 0x3fU);
    }
    const char32_t least = length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000;
    if (code < least || code > 0x10ffff || (code >= 0xd800 && code < 0xe000)) return false;
  }
  return true;
}

}  // namespace pagepool
