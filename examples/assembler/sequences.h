#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace pagepool::assembler {

using SequenceVisitor = std::function<void(std::string_view bases)>;

/// Visits each sequence of a FASTA or FASTQ file, plain or gzipped.
/// Lower case becomes upper case, U becomes T, and ambiguous bases become kGap.
/// Throws an error that names the file and the line if the file is damaged or is something else.
void for_each_sequence(const std::string& path, const SequenceVisitor& visit);
/// Appends each of them to `bases`, followed by kGap.
void read_sequences(const std::string& path, std::string& bases);

}  // namespace pagepool::assembler
