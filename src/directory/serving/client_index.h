#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "directory/table/table.h"

namespace pagepool::directory {

/// Finds the records of clients that have timed out, or come back, without a search of the table. It must be
/// told of each record that is made, times out or is retired.
class ClientIndex {
 public:
  explicit ClientIndex(const Table& table);

  void add(const ClientRecord& record);
  void remove(const ClientRecord& record);

  /// Live or timed out. The id must be listed.
  [[nodiscard]] const ClientRecord& record(ClientId id) const;
  /// The latest record of the client that has or had this id. One of its ids must be listed.
  [[nodiscard]] const ClientRecord& latest(ClientId known) const;
  /// The latest record with that nonce that has timed out, or null.
  [[nodiscard]] const ClientRecord* timed_out_with(uint64_t nonce) const;
  /// Some record must have timed out.
  [[nodiscard]] ClientId first_to_time_out() const;
  /// The ids, live or timed out, of the client that has or had the id `known`.
  [[nodiscard]] std::vector<ClientId> ids_of_client(ClientId known) const;

 private:
  using Index = absl::btree_set<std::pair<uint64_t, ClientId>>;

  [[nodiscard]] bool is_listed(ClientId id) const {
    return table_.clients().contains(id) || table_.timed_out().contains(id);
  }

  const Table& table_;
  Index timed_out_by_nonce_;
  Index timed_out_by_age_;
  Index later_ids_;  ///< By their clients' first.
};

}  // namespace pagepool::directory
