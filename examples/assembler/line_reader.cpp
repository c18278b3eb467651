#include "line_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace pagepool::assembler {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// Bounds the search for an ending that the file does not use.
constexpr size_t kSearchedAtOnce = 512;

}  // namespace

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
    std::string_view text = unread_.substr(0, kSearchedAtOnce);
    for (const char ending : {'\n', '\r'}) text = text.substr(0, text.find(ending));
    line_.append(text);
    unread_.remove_prefix(text.size());
    if (unread_.empty() || text.size() == kSearchedAtOnce) continue;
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
  unread_ = file_.read();
  if (unread_.find('\0') != std::string_view::npos) {
    file_.fail("it is binary or UTF-16; give FASTA or FASTQ as plain text or gzip");
  }
  return !unread_.empty();
}

}  // namespace pagepool::assembler
