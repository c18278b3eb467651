#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "runtime/endpoint.h"

namespace pagepool {

/// Sends the commands of docs/reference/admin.md to the leading directory. Calls block. One thread uses it.
class AdminClient {
 public:
  static constexpr Duration kPatience = 5s;

  /// Throws Error(invalid) if `config` lacks the key of `role`. A client may ask only about one job.
  /// It deals only with the pool whose history holds `seen`, or else with the first that answers.
  explicit AdminClient(const Config& config, Bookmark seen = {}, Role role = Role::kOperator);

  /// Returns a reply that says "ok", repeating the call while there is no leader or it is busy.
  /// Throws Error: `unavailable` after `patience`, `denied`, or the directory's refusal.
  nlohmann::json call(const nlohmann::json& request, Duration patience = kPatience);
  [[nodiscard]] nlohmann::json status(Duration patience = kPatience) {
    return call({{"command", "status"}}, patience);
  }
  /// The format level that the first directory and this program agree on, whether or not it leads.
  [[nodiscard]] std::optional<uint32_t> agree_on_level();
  /// Whether the last directory that it has reached accepts just the keys that it has for its role.
  [[nodiscard]] bool has_met_same_keys() const { return endpoint_.has_met_same_keys(); }
  /// The one that answered the last call.
  [[nodiscard]] const DirectoryEntry& leader() const { return directories_[current_]; }

 private:
  struct Mailbox final : Machine {
    void on_accept(LinkId /*link*/, Role /*role*/, Instant /*now*/) override {}
    void on_frame(LinkId link, const Frame& frame, Instant now) override;
    void on_close(LinkId link, CloseReason reason, Instant now) override;
    Instant on_turn(Instant /*now*/) override { return kNever; }

    std::optional<std::string> reply;
    std::optional<CloseReason> closed;
    std::optional<std::string> disowned;
    Bookmark seen;
  };

  std::optional<nlohmann::json> try_one_directory(const std::string& request);
  /// Runs the loop until `is_done`, or the link closes or times out.
  void await(const std::function<bool()>& is_done);

  std::vector<DirectoryEntry> directories_;
  Duration link_timeout_;
  size_t current_ = 0;
  LinkId link_{};
  Loop loop_;
  Endpoint endpoint_;
  Mailbox mailbox_;
};

}  // namespace pagepool
