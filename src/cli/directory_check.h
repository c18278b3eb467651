// Asks which directories run, and with which keys.
#pragma once

#include "cli/admin_client.h"

namespace pagepool {

struct DirectoryProbe {
  bool runs = false;
  bool has_other_keys = false;  ///< For some role of the caller's, it accepts or uses other keys.
};

/// A standby answers no command, but its handshakes show this.
[[nodiscard]] DirectoryProbe probe_directory(Config config, const DirectoryEntry& entry);

/// The leader's reply to `directories`, from a survey that began after `since`. A process that is just
/// starting gets time to make it `is_well`.
[[nodiscard]] nlohmann::json fresh_survey(AdminClient& admin, Instant since,
                                          const std::function<bool(const nlohmann::json&)>& is_well);
/// The names of those that do not accept just the leader's keys.
[[nodiscard]] nlohmann::json directories_with_other_keys(const nlohmann::json& survey);

}  // namespace pagepool
