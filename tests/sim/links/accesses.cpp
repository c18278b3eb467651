#include "links/accesses.h"

#include "checks/percentile.h"

namespace pagepool::sim {

void Accesses::fill() {
  constexpr size_t kAtOnce = 1024;
  const CommittedTable& table = referee_.table();
  for (const PageKey key : pages_) {
    begin(*world_.random().pick(clients_), key, Operation::write);
    if (key == table.placement(key).extent) {
      for (Client* client : clients_) begin(*client, key, Operation::read);
    }
    await_fewer_than(kAtOnce);
  }
  await_fewer_than(1);
}

void Accesses::await_fewer_than(size_t count) {
  POOL_CHECK(world_.run_until([&] { return calls_.size() < count; }, 60s, 100us), "accesses do not end");
}

void Accesses::spare(const Server& victim) {
  for (const ShardProcess* shard : victim.shards) spared_.insert(shard->id());
}

void Accesses::keep_rate(double per_second, Duration burst) {
  world_.after(world_.random().gap(per_second), [=, this] {
    if (burst == 0s || world_.now() / burst % 2 == 0) begin_any();
    keep_rate(per_second, burst);
  });
}

void Accesses::keep_open(size_t count) {
  kept_open_ = count;
  while (calls_.size() < count) begin_any();
}

void Accesses::begin_any() {
  Random& random = world_.random();
  Client& client = *random.pick(clients_);
  const PageKey key = random.pick(pages_);
  const Placement& run = referee_.table().placement(key);
  if (run.backup == kNoShard || spared_.contains(run.primary) || spared_.contains(run.backup)) return;
  begin(client, key, random.percent(reads_percent_) ? Operation::read : Operation::write);
}

bool Accesses::is_still(PageKey key) const {
  const CommittedTable& table = referee_.table();
  return table.placement(table.table().extent_of(key).end - 1).target == kNoShard;
}

void Accesses::begin(Client& client, PageKey key, Operation operation) {
  const auto call = calls_.emplace(calls_.end());
  call->request = {.operation = operation, .region = region_of(key), .page = page_of(key)};
  call->request.from = call->request.into = call->buffer.data();
  call->request.timeout = 10s;
  client.post([=, this, &client] {
    const PageHistory::Call began = referee_.begin(client, *call);
    client.submit(*call, [=, this, &client, was_still = is_still(key)] {
      referee_.finish(client, began, *call);
      if (was_still && is_still(key)) waits_.push_back(world_.now() - call->submitted);
      calls_.erase(call);
      keep_open(kept_open_);
    });
  });
}

Tail Accesses::take_tail() {
  constexpr size_t kParts = 9;
  std::vector<Duration> waits = std::exchange(waits_, {});
  const size_t part = waits.size() / kParts;
  if (part == 0) return {};
  std::vector<Duration> tails;
  for (size_t index = 0; index < kParts; ++index)
    tails.push_back(percentile(std::span(waits).subspan(index * part, part), 99));
  return {.overall = percentile(waits, 99), .usual = percentile(tails, 50)};
}

}  // namespace pagepool::sim
