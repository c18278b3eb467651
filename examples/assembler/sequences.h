#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace pagepool::assembler {

using SequenceVisitor = std::function<void(std::string_view bases)>;

/// Visits each sequence of FASTA or FASTQ files, plain or gzipped.
/// Lower case becomes upper case, U becomes T, and ambiguous bases become kGap.
/// Throws an error that names the file and the line if one is damaged or is something else.
/// Files may be empty, but not all of them.
void for_each_sequence(const std::vector<std::string>& paths, const SequenceVisitor& visit);
/// All of them, each followed by kGap.
[[nodiscard]] std::string read_sequences(const std::vector<std::string>& paths);

}  // namespace pagepool::assembler
