#include "line_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace pagepool::assembler {
namespace {

constexpr unsigned kBlockSize = 1U << 16U;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

LineReader::LineReader(const std::string& path)
    : path_(path), file_(gzopen(path.c_str(), "rbe"), &gzclose), block_(kBlockSize, '\0') {
  if (!file_) throw std::system_error(errno, std::generic_category(), "cannot open " + path);
}

std::optional<std::string_view> LineReader::next() {
  while (read_line()) {
    // A mark can begin any line, because people join files with cat.
    if (line_.starts_with(kByteOrderMark)) line_.erase(0, kByteOrderMark.size());
    absl::StripAsciiWhitespace(&line_);
    if (!line_.empty()) return line_;
  }
  return std::nullopt;
}

void LineReader::fail(std::string_view problem) const {
  throw std::runtime_error(fmt::format("{}, line {}: {}", path_, std::max<uint64_t>(number_, 1), problem));
}

bool LineReader::read_line() {
  line_.clear();
  while (!unread_.empty() || refill()) {
    const auto* end = std::ranges::find_if(unread_, [](char c) { return c == '\n' || c == '\r'; });
    line_.append(unread_.begin(), end);
    unread_ = {end, unread_.end()};
    if (unread_.empty()) continue;
    const char ending = unread_.front();
    unread_.remove_prefix(1);
    const bool second_half = std::exchange(last_ending_, ending) == '\r' && ending == '\n' && line_.empty();
    if (second_half) continue;
    ++number_;
    return true;
  }
  if (line_.empty()) return false;
  ++number_;
  return true;
}

bool LineReader::refill() {
  const int size = gzread(file_.get(), block_.data(), kBlockSize);
  int code = Z_OK;
  const char* message = gzerror(file_.get(), &code);
  if (code == Z_BUF_ERROR) throw std::runtime_error(path_ + ": the gzip file is truncated");
  if (code != Z_OK) throw std::runtime_error(fmt::format("cannot read {}", message));
  unread_ = {block_.data(), static_cast<size_t>(size)};
  if (unread_.find('\0') != std::string_view::npos) {
    throw std::runtime_error(path_ + ": it is binary or UTF-16; give FASTA or FASTQ as plain text or gzip");
  }
  return size > 0;
}

}  // namespace pagepool::assembler
