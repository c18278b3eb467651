#include "snapshots/chains.h"

#include <cstring>

#include "base/check.h"
#include "world/describe.h"

namespace pagepool::sim {

CallResult call_and_wait(Client& client, const RegionCall& call) {
  std::optional<CallResult> result;
  client.post([&] { client.call(call, [&](const CallResult& given) { result = given; }); });
  POOL_CHECK(client.world().run_until([&] { return result.has_value(); }, 60s, 1ms), "a call never ends");
  return *result;
}

void run_until_ok(Client& client, PageCall& call, const std::function<void()>& done, uint64_t& failures) {
  call.request.timeout = 100ms;
  client.submit(call, [&client, &call, done, &failures] {
    if (call.request.ok()) return done();
    ++failures;
    const auto again = [&client, &call, done, &failures] {
      client.world().after(10ms, [&client, &call, done, &failures] {
        client.post([&client, &call, done, &failures] { run_until_ok(client, call, done, failures); });
      });
    };
    if (call.request.status != Status::lease_expired) return again();
    client.renew([again](const CallResult& /*result*/) { again(); });
  });
}

Chains::Chains(Pool& pool, std::vector<Region> regions, uint32_t clients)
    : world_(pool.world()), regions_(std::move(regions)), running_(clients) {
  for (uint32_t index = 0; index < clients; ++index) {
    Client& client = pool.add_client(pool.add_computer(fmt::format("h{}", index)));
    for (const Region& region : regions_) {
      const CallResult opened = call_and_wait(client, {.verb = RegionVerb::kOpen, .name = region.name});
      POOL_CHECK(opened.status == Status::ok, "{}", opened.message);
    }
    chains_.push_back({&client});
  }
  world_.run_for(200ms);
  for (Chain& chain : chains_) chain.client->post([this, &chain] { extend(chain); });
}

std::vector<Computer*> Chains::computers() const {
  std::vector<Computer*> all;
  for (const Chain& chain : chains_) all.push_back(&chain.client->computer());
  return all;
}

void Chains::extend(Chain& chain) {
  if (stops_) return void(--running_);
  Random& random = world_.random();
  const Region& region = random.pick(regions_);
  const uint64_t page = random.below(region.pages);
  const uint64_t word = ++words_;
  std::memcpy(chain.call.buffer.data(), &word, sizeof word);
  const bool adds = random.percent(50);
  chain.call.request =
      adds ? Request::fetch_add(region, page, 0, word) : Request::write(region, page, chain.call.buffer);
  const auto done = [this, &chain, adds, word, began = world_.now()] {
    const Request& request = chain.call.request;
    links_.push_back(
        {chain.call.key(), request.version, adds ? request.previous + word : word, began, world_.now()});
    world_.after(world_.random().up_to(longest_pause),
                 [this, &chain] { chain.client->post([this, &chain] { extend(chain); }); });
  };
  run_until_ok(*chain.client, chain.call, done, failures_);
}

void Chains::stop() {
  stops_ = true;
  POOL_CHECK(world_.run_until([&] { return running_ == 0; }, 60s), "a write never ends");
}

Duration Chains::longest_write() const {
  Duration longest{};
  for (const Link& link : links_) longest = std::max(longest, link.acknowledged - link.began);
  return longest;
}

void Chains::check(const Image& image, Time asked, Time answered) const {
  Time earliest = asked;
  Time latest = answered;
  size_t matched = 0;
  for (const Link& link : links_) {
    const auto page = image.find(link.key);
    const uint64_t version = page != image.end() ? page->second.first : 0;
    if (link.version > version) {
      latest = std::min(latest, link.acknowledged);
      continue;
    }
    earliest = std::max(earliest, link.began);
    if (link.version < version) continue;
    POOL_CHECK(link.word == page->second.second, "a snapshot has wrong bytes for {}",
               describe_page(link.key));
    ++matched;
  }
  POOL_CHECK(matched == image.size(), "a snapshot has a version that nobody wrote");
  POOL_CHECK(earliest <= latest,
             "a snapshot is of no one moment: it is from {:.6f} or later, and lacks what was there by {:.6f}",
             seconds(earliest), seconds(latest));
}

}  // namespace pagepool::sim
