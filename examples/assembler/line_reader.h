#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "input_file.h"

namespace pagepool::assembler {

/// The lines of a plain or gzipped text file, whichever way they end.
class LineReader {
 public:
  explicit LineReader(const std::string& path) : path_(path), file_(path) {}

  /// The next line that is not blank, without the space around it. Valid until the next call.
  std::optional<std::string_view> next();
  /// Throws an error that names the file and the latest line.
  [[noreturn]] void fail(std::string_view problem) const;

 private:
  bool read_line();
  bool refill();

  std::string path_;
  InputFile file_;
  std::string_view unread_;
  std::string line_;
  uint64_t number_ = 0;
  char last_ending_ = '\n';
};

}  // namespace pagepool::assembler
