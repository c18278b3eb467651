#pragma once

#include "directory/admin/json.h"
#include "directory/planner.h"
#include "directory/serving/agent_keys.h"
#include "directory/serving/client_service.h"
#include "directory/serving/corrupt_pages.h"
#include "directory/serving/pool_settings.h"
#include "directory/serving/traffic.h"
#include "directory/survey.h"

namespace pagepool::directory {

/// Runs the commands in docs/reference/admin.md.
class Admin {
 public:
  Admin(Term& term, Planner& planner, ClientService& clients, const Traffic& traffic,
        const CorruptPages& corrupt, PoolSettings& settings, const AgentKeys& agents, const Survey& survey,
        std::string leader_name)
      : term_(term),
        planner_(planner),
        clients_(clients),
        traffic_(traffic),
        corrupt_(corrupt),
        settings_(settings),
        agents_(agents),
        survey_(survey),
        leader_name_(std::move(leader_name)) {}

  /// Whether a caller with only the host key may make this call.
  [[nodiscard]] static bool is_open_to_clients(const std::string& text);
  /// Empty if the call is an order that a later one may have overtaken. Its link must then be closed.
  [[nodiscard]] std::optional<Json> call(const std::string& text);
  /// Counts a server as confirmed only if it has answered `roll_call`. With zero, its latest report will do.
  [[nodiscard]] Json status(uint64_t roll_call = 0) const;
  [[nodiscard]] Json top() const;

 private:
  using Servers = std::vector<const ServerEntry*>;
  using Plan = std::vector<std::pair<const ServerEntry*, DrainOrder>>;

  [[nodiscard]] bool is_overtaken(const Fields& fields);
  [[nodiscard]] Json run(const Fields& fields);
  [[nodiscard]] Json locate(const Fields& fields) const;
  [[nodiscard]] Json layout(const Fields& fields) const;
  [[nodiscard]] Json move(const Fields& fields);
  [[nodiscard]] Json drain(const Fields& fields);
  [[nodiscard]] Json cancel_drain(const Fields& fields);
  [[nodiscard]] Json restart(const Fields& fields);
  [[nodiscard]] Json stop(const Fields& fields);
  [[nodiscard]] Json rebalance(const Fields& fields);
  [[nodiscard]] Json clients(const Fields& fields) const;
  [[nodiscard]] Json fence(const Fields& fields);
  [[nodiscard]] Json events(const Fields& fields) const;
  [[nodiscard]] Json top(const Fields& fields) const;
  [[nodiscard]] Json settings(const Fields& fields);
  [[nodiscard]] Json directories(const Fields& fields) const;
  [[nodiscard]] Json keys(const Fields& fields) const;
  [[nodiscard]] Json upgrade(const Fields& fields);
  [[nodiscard]] Json declare_dead(const Fields& fields);
  [[nodiscard]] Json declare_current(const Fields& fields);

  [[nodiscard]] const ServerEntry& find_server(const std::string& name) const;
  [[nodiscard]] const Region& find_region(const std::string& name) const;
  [[nodiscard]] PageKey find_page(const Fields& fields) const;
  void check_replacement(const ServerEntry& server, const DrainOrder& order) const;
  /// Those that "server", "servers" or "zone" names.
  [[nodiscard]] Servers find_servers(const Fields& fields) const;
  [[nodiscard]] DrainOrder order_for(const ServerEntry& server, const Fields& fields) const;
  /// Refuses orders that cannot be carried out. Those that are under way are checked only `afresh`.
  void check_plan(const Plan& plan, bool afresh) const;
  void check_zones_without(const Servers& leaving) const;

  [[nodiscard]] Json name_of(ShardId shard) const;
  /// The names of those that the table gives copies, and that have not shown that they still have them.
  [[nodiscard]] Json unconfirmed_servers(uint64_t roll_call) const;
  /// `confirmed` says that there are none.
  [[nodiscard]] Json describe(const ServerEntry& server, bool confirmed) const;
  [[nodiscard]] Json describe(const ServerEntry& server, const DrainOrder& order, bool confirmed) const;
  [[nodiscard]] Json describe_losses(std::span<const ShardEntry* const> doomed, uint64_t roll_call = 0) const;
  [[nodiscard]] Json describe(Range range, const Placement& run) const;
  [[nodiscard]] Json describe_sickness(const ServerEntry& server) const;
  /// Those that have said which keys they accept, if they are not just this directory's.
  [[nodiscard]] Json servers_with_old_keys() const;
  [[nodiscard]] Json agents_with_old_keys() const;
  /// The size of the largest region that could be made now. Null if overcommitted servers lift the limit.
  [[nodiscard]] Json free_bytes() const;
  [[nodiscard]] Json hot_pages() const;
  [[nodiscard]] Json describe_format() const;
  [[nodiscard]] Json describe_absences() const;
  [[nodiscard]] Json describe_rebalancing() const;
  [[nodiscard]] std::string_view state_of(const ServerEntry& server, bool confirmed = true) const;
  [[nodiscard]] Stopping stopping_of(const ServerEntry& server) const;
  /// It is not in service, and no operator has said that it need not be.
  [[nodiscard]] bool is_missing(const ServerEntry& server) const;
  /// Also between an eviction and its return.
  [[nodiscard]] bool counts_as_sick(const ServerEntry& server) const;
  void add_moves(Json& status) const;

  Term& term_;
  Planner& planner_;
  ClientService& clients_;
  const Traffic& traffic_;
  const CorruptPages& corrupt_;
  PoolSettings& settings_;
  const AgentKeys& agents_;
  const Survey& survey_;
  std::string leader_name_;
  Arrival last_order_;  ///< Of the link that it came by.
};

}  // namespace pagepool::directory
