#include "pool/etcd.h"

namespace pagepool::sim {

void Etcd::commit(StoreRequestId id, StoreTransaction transaction, Time reachable, Reply reply) {
  auto run = [this, id, transaction = std::move(transaction)] {
    StoreAnswer answer = contents_.run(id, transaction);
    if (answer.outcome != StoreOutcome::kDone) return answer;
    ++commits_;
    for (const KeyValue& put : transaction.puts) committed_bytes_ += put.key.size() + put.value.size();
    if (on_commit_) on_commit_(transaction);
    return answer;
  };
  serve(id, reachable, std::move(run), std::move(reply));
}

void Etcd::read(StoreRequestId id, StoreRead read, Time reachable, Reply reply) {
  auto run = [this, id, read = std::move(read)] { return contents_.run(id, read); };
  serve(id, reachable, std::move(run), std::move(reply));
}

uint64_t Etcd::stored_bytes() const {
  uint64_t total = 0;
  for (const auto& [key, value] : contents_.keys) total += key.size() + value.size();
  return total;
}

Duration Etcd::trip() {
  Random& random = world_.random();
  if (world_.now() < faltering_until_ && random.percent(20)) return random.spread(latency_, 8 * timeout_);
  return latency_ / 4 + random.up_to(latency_ / 2);
}

void Etcd::serve(StoreRequestId id, Time reachable, std::function<StoreAnswer()> run, Reply reply) {
  const Time runs = std::max({world_.now(), reachable, stopped_until_}) + trip();
  const Time answered = runs + trip();
  const Time deadline = world_.now() + timeout_;
  if (answered <= deadline) {
    world_.at(runs, [this, answered, run = std::move(run), reply = std::move(reply)] {
      world_.at(answered, [reply, answer = run()] { reply(answer); });
    });
    return;
  }
  world_.count("sim_etcd_unknown_outcome");
  world_.at(deadline, [id, reply = std::move(reply)] { reply({id, StoreOutcome::kUnknown}); });
  if (world_.random().percent(50)) world_.at(runs, [run = std::move(run)] { run(); });
}

}  // namespace pagepool::sim
