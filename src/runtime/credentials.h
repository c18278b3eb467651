#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/levels.h"
#include "protocol/machine.h"

namespace pagepool {

using Key = std::array<uint8_t, 32>;

using Keys = std::array<std::optional<Key>, kRoles.size()>;

/// The pool that a process belongs to, and those of its keys that the process has.
struct Credentials {
  PoolId pool{};
  Keys keys;
  Levels levels = kLevels;
  /// While keys are rotated, these open a link as well: first the next ones, and then the previous ones.
  Keys spare_keys;
  bool spares_are_previous = false;
  /// In a tenant's file, whose only keys are that tenant's. They take the place of the host keys.
  TenantKeyId tenant_key;
  std::string tenant_name;

  [[nodiscard]] const std::optional<Key>& key(Role role) const { return keys.at(raw(role)); }
  [[nodiscard]] const std::optional<Key>& spare_key(Role role) const { return spare_keys.at(raw(role)); }
  /// None, the key, or the key and its spare.
  [[nodiscard]] std::vector<Key> all_keys(Role role) const {
    std::vector<Key> all;
    for (const auto& held : {key(role), spare_key(role)}) {
      if (held) all.push_back(*held);
    }
    return all;
  }
};

/// "host", "operator" or "server".
[[nodiscard]] inline const char* name_of(Role role) {
  return std::array{"host", "operator", "server"}.at(raw(role));
}

}  // namespace pagepool
