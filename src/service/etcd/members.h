// Each etcd member judges a transaction's condition by its own database, which has no checksums. So one
// flipped bit can make a member answer differently from the rest for good, and etcd does not notice.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "directory/store.h"
#include "service/etcd/cluster.h"
#include "service/etcd/gateway.h"

namespace pagepool {

/// Those of every pool.
[[nodiscard]] KeyRange all_pool_keys();
/// The gateway's form of a linearizable read.
[[nodiscard]] nlohmann::json request_of(const StoreRead& read);
/// The keys in the gateway's answer to a read.
[[nodiscard]] StoreAnswer answer_from(const nlohmann::json& range, StoreOutcome outcome);

/// What other members say of one member's data.
struct Opinion {
  bool seconded = false;      ///< Another member holds the same, or there is no other voter.
  std::string differing;      ///< The name of one that holds something else, if any.
  bool is_cut_short = false;  ///< Only the first part of the keys was seconded.

  [[nodiscard]] bool is_against() const { return !seconded && !differing.empty(); }
};

/// The members' client ports, in the order of EtcdCluster::members. Calls block. One thread uses it.
class EtcdMembers {
 public:
  EtcdMembers(const EtcdCluster& cluster, Duration timeout);

  [[nodiscard]] EtcdGateway& operator[](size_t member) { return gateways_.at(member); }
  /// etcd's leader, as far as `member` knows.
  [[nodiscard]] std::optional<size_t> leader_known_to(size_t member);
  /// On `reply`, which `member` has just given to `read`.
  [[nodiscard]] Opinion opinion_of(size_t member, const StoreRead& read, const nlohmann::json& reply);
  [[nodiscard]] Opinion opinion_of(size_t member, KeyRange keys);
  /// Has `member` asked for its opinion only after all others.
  void ask_last(size_t member);

 private:
  /// Parts the start of `keys` into stretches that one read compares. Empty if `member` does not answer.
  [[nodiscard]] std::deque<std::string> ends_of_stretches(size_t member, const KeyRange& keys);
  [[nodiscard]] std::optional<bool> agrees(size_t other, size_t member, const StoreRead& read,
                                           const nlohmann::json& reply);
  [[nodiscard]] std::optional<uint64_t> revision_at(size_t member);
  [[nodiscard]] bool is_only_voter(size_t member);

  std::vector<std::string> names_;
  std::vector<EtcdGateway> gateways_;
  std::vector<size_t> asking_order_;
  bool had_one_voter_ = false;
};

}  // namespace pagepool
