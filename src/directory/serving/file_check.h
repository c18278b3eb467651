// Each process reads its own copy of the pool's file. These compare one with what the pool goes by.
#pragma once

#include <optional>
#include <string>

#include "directory/term/term.h"

namespace pagepool::directory {

/// Why a new server must not join with the file and the options that it was given, if it must not.
[[nodiscard]] std::optional<std::string> find_conflict(const Join& join, const Term& term);
/// Such as "; its file has read_lease 10ms where the pool's is 25ms". Empty if no setting differs.
[[nodiscard]] std::string describe_differences(const Settings& file, const Term& term);
[[nodiscard]] Settings settings_in(const FileTerms& terms, const Term& term);

}  // namespace pagepool::directory
