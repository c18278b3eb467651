#include "overload/load.h"

#include "checks/percentile.h"

namespace pagepool::sim::overload {

void Load::fill() {
  constexpr size_t kAtOnce = 64;
  for (const PageKey key : pages_) {
    begin(*world_.random().pick(clients_), key, Operation::write, world_.now());
    await_fewer_than(kAtOnce);
  }
  await_fewer_than(1);
}

void Load::await_fewer_than(size_t count) {
  POOL_CHECK(world_.run_until([&] { return calls_.size() < count; }, 60s, 100us), "accesses do not end");
}

void Load::set(const Demand& demand) {
  demand_ = demand;
  ++demands_;
  if (demand.rate > 0) return plan_arrival();
  while (calls_.size() < demand.most_open) begin_any();
}

void Load::plan_arrival() {
  world_.after(world_.random().gap(demand_.rate), [this, demand = demands_] {
    if (demand != demands_) return;
    if (calls_.size() < demand_.most_open) begin_any();
    plan_arrival();
  });
}

void Load::begin_any() {
  Random& random = world_.random();
  Client& client = *random.pick(clients_);
  const PageKey key = random.pick(pages_);
  begin(client, key, random.percent(demand_.read_percent) ? Operation::read : Operation::write, world_.now());
}

void Load::begin(Client& client, PageKey key, Operation operation, Time began) {
  const auto call = calls_.emplace(calls_.end());
  call->request = {.operation = operation, .region = region_of(key), .page = page_of(key)};
  call->request.from = call->request.into = call->buffer.data();
  call->request.timeout = std::chrono::duration_cast<std::chrono::microseconds>(demand_.timeout);
  client.post([=, this, &client] {
    const PageHistory::Call opened = referee_.begin(client, *call);
    client.submit(*call, [=, this, &client] {
      referee_.finish(client, opened, *call);
      const bool ok = call->request.ok();
      calls_.erase(call);
      ++(ok ? done_ : failed_);
      if (!ok && demand_.retries && world_.now() - began < demand_.patience)
        return world_.after(5ms, [=, this, &client] { begin(client, key, operation, began); });
      waits_.push_back(world_.now() - began);
      if (demand_.rate == 0 && calls_.size() < demand_.most_open) begin_any();
    });
  });
}

Served Load::measure(Duration span) {
  done_ = failed_ = 0;
  waits_.clear();
  world_.run_for(span);
  if (waits_.empty()) waits_.push_back(Duration::max());
  return {static_cast<double>(done_) / seconds(span), failed_, percentile(waits_, 99),
          std::ranges::max(waits_)};
}

}  // namespace pagepool::sim::overload
