// A table is told which input it holds, and in how many shares. It is whole once the writer of each share has
// finished, and only then gives answers that claim to be.
#pragma once

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Throws `invalid` unless `input` can name an input.
void require_input_name(std::string_view input);
/// Throws `exists` unless the table holds `input`.
void require_input(const Header& header, std::string_view input);

/// Throws `conflict` unless every writer has finished. Otherwise each header that is read from now on counts
/// all of the table's batches.
void require_whole(const Storage& storage, const Header& header);

/// Gives a table of an earlier release its input, unless it has one, and returns its header.
[[nodiscard]] Header adopt(const Storage& storage, std::string_view input, uint32_t writers);

}  // namespace pagepool::hashing
