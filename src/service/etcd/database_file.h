#pragma once

#include <map>
#include <optional>
#include <string_view>

namespace pagepool {

using DatabaseKeys = std::map<std::string_view, std::string_view>;

/// The keys and values that etcd would have if it started from this database. They point into `file`. Empty
/// if that is malformed. etcd reads a database only to vote with it, so version.h refuses a series whose
/// format has not been checked.
[[nodiscard]] std::optional<DatabaseKeys> keys_in_database(std::string_view file);

/// The database in the body of a leader's request, which begins with a Raft message. Empty if it has none.
[[nodiscard]] std::string_view database_in_request(std::string_view body);

}  // namespace pagepool
