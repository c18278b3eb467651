// Commands return at once, so waiting for their effect is polling. None of it holds any state in the pool.
#pragma once

#include <functional>

#include "cli/admin_client.h"

namespace pagepool {

/// How long a command that waits goes on looking for a leader.
inline constexpr Duration kLongestOutage = 2min;

/// Null unless `status` lists it.
const nlohmann::json* find_server(const nlohmann::json& status, const nlohmann::json& name);

/// Repeats `request` until `finished(reply)`, and returns that reply. It outlasts a change of leader.
nlohmann::json poll_until(AdminClient& admin, const nlohmann::json& request,
                          const std::function<bool(const nlohmann::json&)>& finished);

/// The status, once every server that holds copies has been heard from since this call and none is missing,
/// or after two graces.
nlohmann::json confirmed_status(AdminClient& admin);

class DrainCancelled : public std::runtime_error {
 public:
  explicit DrainCancelled(const std::string& server)
      : runtime_error("the drain of " + server + " was cancelled") {}
};

/// The drain of the server called `name`. Throws if it has ended in any way but by finishing.
const nlohmann::json& drain_of(const nlohmann::json& status, const std::string& name);

/// Shows progress on stderr, and returns the drain's last state once `server` is safe to switch off.
/// Throws if the drain ends in any other way. Calls `on_alive` between one sight of the drain and the next
/// look.
nlohmann::json await_drain(AdminClient& admin, const std::string& server,
                           const std::function<void()>& on_alive = {});

}  // namespace pagepool
