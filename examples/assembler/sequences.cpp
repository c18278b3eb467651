#include "sequences.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "kmer.h"
#include "line_reader.h"

namespace pagepool::assembler {
namespace {

/// What each character of a sequence stands for, or 0 if it has no place there.
constexpr std::array<char, 256> kMeanings = [] {
  std::array<char, 256> meanings{};
  const auto define = [&](std::string_view letters, char meaning) {
    for (const char letter : letters) meanings[static_cast<unsigned char>(letter)] = meaning;
  };
  define("Aa", 'A');
  define("Cc", 'C');
  define("Gg", 'G');
  define("TtUu", 'T');
  define("NRYSWKMBDHVXnryswkmbdhvx-.*", kGap);
  return meanings;
}();

void append_bases(const LineReader& lines, std::string_view line, std::string& bases) {
  const size_t before = bases.size();
  bases.resize(before + line.size());
  char* end = &bases[before];
  for (const char letter : line) {
    if (const char meaning = kMeanings[static_cast<unsigned char>(letter)]; meaning != 0) {
      *end++ = meaning;
    } else if (!absl::ascii_isblank(letter)) {
      lines.fail(fmt::format("'{}' is not a base", absl::CHexEscape(std::string(1, letter))));
    }
  }
  bases.resize(end - bases.data());
}

void read_fasta(LineReader& lines, const SequenceVisitor& visit) {
  bool has_bases = false;
  std::string bases;
  while (const auto line = lines.next()) {
    if (line->starts_with('>')) {
      visit(bases);
      bases.clear();
    } else if (!line->starts_with(';')) {
      append_bases(lines, *line, bases);
      has_bases = true;
    }
  }
  // A table saved from a spreadsheet has each sequence on its name's line.
  if (!has_bases)
    lines.fail("the file holds only names; each sequence must begin on the line after its name");
  visit(bases);
}

std::string_view next_in_record(LineReader& lines) {
  const auto line = lines.next();
  if (!line) lines.fail("the file is truncated: it ends inside a FASTQ record");
  return *line;
}

/// Reads what follows a record's name into `bases`.
std::string_view read_fastq_record(LineReader& lines, std::string& bases) {
  bases.clear();
  for (auto line = next_in_record(lines); !line.starts_with('+'); line = next_in_record(lines)) {
    append_bases(lines, line, bases);
  }
  // A line of qualities may begin with '@', so only their number tells where a wrapped record ends.
  const size_t length = bases.size();
  size_t qualities = 0;
  while (qualities < length) qualities += next_in_record(lines).size();
  if (qualities != length) lines.fail(fmt::format("the qualities do not match the read's {} bases", length));
  return bases;
}

void read_fastq(LineReader& lines, const SequenceVisitor& visit) {
  std::string bases;
  visit(read_fastq_record(lines, bases));
  while (const auto name = lines.next()) {
    if (!name->starts_with('@')) lines.fail("a FASTQ record must begin with '@'");
    visit(read_fastq_record(lines, bases));
  }
}

/// False if it is empty.
bool read_file(const std::string& path, const SequenceVisitor& visit) {
  LineReader lines(path);
  auto first = lines.next();
  while (first && first->starts_with(';')) first = lines.next();
  if (!first) return false;
  if (first->starts_with('>')) {
    read_fasta(lines, visit);
  } else if (first->starts_with('@')) {
    read_fastq(lines, visit);
  } else {
    lines.fail("FASTA must begin with '>' and FASTQ with '@'");
  }
  return true;
}

}  // namespace

// A trimmer often leaves an empty file for the reads that have lost their mates.
void for_each_sequence(const std::vector<std::string>& paths, const SequenceVisitor& visit) {
  std::vector<std::string_view> empty;
  for (const std::string& path : paths) {
    if (!read_file(path, visit)) empty.push_back(path);
  }
  if (empty.empty()) return;
  const std::string notice =
      fmt::format("{} {} no sequences", fmt::join(empty, ", "), empty.size() == 1 ? "holds" : "hold");
  if (empty.size() == paths.size()) throw std::runtime_error(notice);
  fmt::print(stderr, "{}\n", notice);
}

std::string read_sequences(const std::vector<std::string>& paths) {
  std::string bases;
  for_each_sequence(paths, [&](std::string_view sequence) { bases.append(sequence).push_back(kGap); });
  return bases;
}

}  // namespace pagepool::assembler
