#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/levels.h"
#include "protocol/machine.h"

namespace pagepool {

using Key = std::array<uint8_t, 32>;

inline constexpr std::array kRoles{Role::kHost, Role::kOperator, Role::kServer};

/// The pool that a process belongs to, and those of its keys that the process has.
struct Credentials {
  PoolId pool{};
  std::array<std::optional<Key>, kRoles.size()> keys;
  Levels levels = kLevels;

  [[nodiscard]] const std::optional<Key>& key(Role role) const { return keys.at(raw(role)); }
};

/// "host", "operator" or "server".
[[nodiscard]] inline const char* name_of(Role role) {
  return std::array{"host", "operator", "server"}.at(raw(role));
}

}  // namespace pagepool
