#include "directory/serving/client_index.h"

#include "base/check.h"

namespace pagepool::directory {

ClientIndex::ClientIndex(const Table& table) : table_(table) {
  for (const auto& [id, client] : table.clients()) add(client);
  for (const auto& [id, client] : table.timed_out()) add(client);
}

void ClientIndex::add(const ClientRecord& record) {
  if (record.first != ClientId{}) later_ids_.emplace(raw(record.first), record.id);
  if (record.timed_out_at == 0) return;
  timed_out_by_nonce_.emplace(record.nonce, record.id);
  timed_out_by_age_.emplace(record.timed_out_at, record.id);
}

void ClientIndex::remove(const ClientRecord& record) {
  later_ids_.erase({raw(record.first), record.id});
  timed_out_by_nonce_.erase({record.nonce, record.id});
  timed_out_by_age_.erase({record.timed_out_at, record.id});
}

const ClientRecord& ClientIndex::record(ClientId id) const {
  return (table_.clients().contains(id) ? table_.clients() : table_.timed_out()).at(id);
}

const ClientRecord& ClientIndex::latest(ClientId known) const {
  const ClientId first = is_listed(known) ? client_id(record(known)) : known;
  auto last = later_ids_.upper_bound({raw(first), ClientId{UINT64_MAX}});
  return record(last != later_ids_.begin() && (--last)->first == raw(first) ? last->second : first);
}

const ClientRecord* ClientIndex::timed_out_with(uint64_t nonce) const {
  auto latest = timed_out_by_nonce_.upper_bound({nonce, ClientId{UINT64_MAX}});
  if (latest == timed_out_by_nonce_.begin() || (--latest)->first != nonce) return nullptr;
  return &table_.timed_out().at(latest->second);
}

ClientId ClientIndex::first_to_time_out() const {
  POOL_CHECK(timed_out_by_age_.size() == table_.timed_out().size(), "{} of {} timed-out clients are indexed",
             timed_out_by_age_.size(), table_.timed_out().size());
  return timed_out_by_age_.begin()->second;
}

std::vector<ClientId> ClientIndex::ids_of_client(ClientId known) const {
  const ClientId first = is_listed(known) ? client_id(record(known)) : known;
  std::vector<ClientId> ids{first};
  for (auto at = later_ids_.lower_bound({raw(first), {}}); at != later_ids_.end() && at->first == raw(first);
       ++at)
    ids.push_back(at->second);
  std::erase_if(ids, [&](ClientId id) { return !is_listed(id); });
  return ids;
}

}  // namespace pagepool::directory
