// As much of Valkey's protocol, RESP2, as GET, SET, WAIT and CLUSTER NODES need.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace pagepool::peers {

/// The number that `text` starts with, or zero.
[[nodiscard]] inline int64_t leading_number(std::string_view text) {
  int64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

struct Reply {
  char kind = 0;          ///< '+' status, '-' error, ':' number or '$' string.
  std::string_view text;  ///< Empty for a missing key.
  size_t size = 0;        ///< On the wire.

  /// The first reply, if all of it has come.
  [[nodiscard]] static std::optional<Reply> first_of(std::string_view input) {
    const size_t line_end = input.find("\r\n");
    if (line_end == std::string_view::npos) return std::nullopt;
    const Reply line{input[0], input.substr(1, line_end - 1), line_end + 2};
    if (line.kind != '$') return line;
    const int64_t length = leading_number(line.text);
    if (length < 0) return Reply{line.kind, {}, line.size};
    const size_t size = line.size + length + 2;
    if (input.size() < size) return std::nullopt;
    return Reply{line.kind, input.substr(line.size, length), size};
  }
};

}  // namespace pagepool::peers
