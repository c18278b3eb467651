#include "client/table/wholeness.h"

#include <fmt/format.h>

#include "protocol/names.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

constexpr std::string_view kNoInput =
    "the table is from release 0.5.0 or before, which recorded neither its input nor whether its writers "
    "finished";

/// As of `header` or later.
std::vector<Progress> progress_of_writers(const Storage& storage, const Header& header) {
  std::vector<Progress> all;
  for (const WriterRecord& record : storage.read<WriterRecord>(header.record_at(0), header.writers))
    all.push_back(header.progress_of(all.size(), record));
  return all;
}

std::string name_others(std::span<const uint32_t> others) {
  constexpr size_t kMostNamed = 20;
  if (others.empty()) return "";
  if (others.size() == 1) return fmt::format(" Writer {} is unfinished too.", others.front());
  return fmt::format(" {} more are unfinished: {}{}.", others.size(),
                     fmt::join(others.first(std::min(others.size(), kMostNamed)), ", "),
                     others.size() > kMostNamed ? " and so on" : "");
}

}  // namespace

void require_input_name(std::string_view input) {
  static_assert(kLongestName < sizeof(Header::Input::name));
  require(is_valid_name(input), fmt::format("an input's name {}", kNameRule));
  require(is_utf8(input), "an input's name must be UTF-8");
}

void require_input(const Header& header, std::string_view input) {
  if (!header.has_input()) {
    throw Error(Status::exists,
                fmt::format("{}. Read it by open_any(), or say what it holds by adopt()", kNoInput));
  }
  if (header.input_name() == input) return;
  throw Error(Status::exists,
              fmt::format("the table holds the input \"{}\", and not \"{}\". Give every task the same input. "
                          "For other work, use a table of another name, or drop this one",
                          header.input_name(), input));
}

void require_whole(const Storage& storage, const Header& header) {
  if (!header.has_input()) {
    throw Error(Status::conflict,
                fmt::format("{}. Read it by scan_stored() and look_up_stored(), or adopt() it", kNoInput));
  }
  if (header.phase >= Header::Phase::kSealing) return;
  const std::vector<Progress> all = progress_of_writers(storage, header);
  std::vector<uint32_t> unfinished;
  for (uint32_t number = 0; number < header.input.shares; ++number) {
    if (!all[number].is_finished()) unfinished.push_back(number);
  }
  if (unfinished.empty()) return;
  throw Error(Status::conflict,
              fmt::format("the table of \"{}\" is not whole: writer {} is unfinished, at position {}.{} Let "
                          "each task call finish(), or run it again if it has ended",
                          header.input_name(), unfinished.front(), all[unfinished.front()].position(),
                          name_others(std::span(unfinished).subspan(1))));
}

Header adopt(const Storage& storage, std::string_view input, uint32_t writers) {
  require_input_name(input);
  SeenHeader header = storage.header();
  for (; !header.has_input(); header = storage.header()) {
    require(writers >= 1 && writers <= header.writers,
            fmt::format("the table has room for 1 to {} writers", header.writers));
    for (uint64_t number = 0; const Progress progress : progress_of_writers(storage, header)) {
      if (progress.is_finished() || (number >= writers && progress.position() != 0)) {
        throw Error(Status::invalid,
                    fmt::format("the table's writer {} is at position {}, which is not one of {} writers "
                                "with positions below 2^63",
                                number, progress.word, writers));
      }
      ++number;
    }
    header.set_input(input, writers);
    storage.pages().grow(header.end);
    storage.replace(header);
  }
  require_input(header, input);
  if (header.input.shares != writers)
    throw Error(Status::exists, fmt::format("the table has {} writers", header.input.shares));
  return header;
}

}  // namespace pagepool::hashing
