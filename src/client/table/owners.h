// A position means something only in one input. So a writer's number belongs for good to the first that takes
// it.
#pragma once

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Stores `owner` unless the number has one. Throws `exists` if that is another.
void claim_number(const Storage& storage, const Header& header, uint32_t number, const Owner& owner);
/// The same, but it writes nothing.
void require_owner(const Storage& storage, const Header& header, uint32_t number, const Owner& owner);
/// Whose the number is, for a person to read.
[[nodiscard]] std::string describe_owner(const Storage& storage, const Header& header, uint32_t number);

}  // namespace pagepool::hashing
