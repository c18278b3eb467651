#pragma once

#include <string>

namespace pagepool::assembler {

/// Appends each sequence of a FASTA or FASTQ file, plain or gzipped, to `bases`, followed by kGap.
/// Lower case becomes upper case, U becomes T, and ambiguous bases become kGap.
/// Throws an error that names the file and the line if the file is damaged or is something else.
void read_sequences(const std::string& path, std::string& bases);

}  // namespace pagepool::assembler
