#include "remade/tenant.h"

#include <cstring>

#include "base/check.h"

namespace pagepool::sim {

Tenant::Tenant(Pool& pool, uint64_t signature)
    : client_(pool.add_client(pool.add_computer(fmt::format("h{}", signature)))),
      random_(pool.world().random()),
      signature_(signature) {}

void Tenant::later(std::function<void()> task) {
  client_.world().after(random_.spread(1ms, 40ms), [this, task = std::move(task)] { client_.post(task); });
}

void Tenant::renew(const std::function<void()>& then) {
  later([this, then] {
    client_.renew([this, then](const CallResult& result) {
      if (result.status == Status::ok) return later(then);
      if (result.status != Status::fenced) return renew(then);
      cause_of_end_ = result.message;
    });
  });
}

void Tenant::create_region(const std::string& name) {
  renew([this, name] {
    client_.call(RegionVerb::kCreate, name, kPages, [this, name](const CallResult& result) {
      // Under another name, because a call that went unanswered may yet be carried out.
      if (result.status != Status::ok) return create_region(name + "x");
      region_ = result.regions.front();
      later([this] { access(); });
    });
  });
}

void Tenant::access() {
  uses_stale_ = stale_ && random_.percent(20);
  const Region region = (uses_stale_ ? stale_ : region_).value_or(Region{});
  const uint64_t page = random_.below(kPages);
  std::memcpy(call_.buffer.data(), &signature_, sizeof signature_);
  call_.request = random_.percent(50) ? Request::read(region, page, call_.buffer)
                                      : Request::write(region, page, call_.buffer);
  client_.submit(call_, [this] { on_result(); });
}

void Tenant::on_result() {
  const Request& request = call_.request;
  if (request.status == Status::lease_expired || request.status == Status::fenced)
    return renew([this] { access(); });
  POOL_CHECK(!uses_stale_ || request.status == Status::no_region,
             "a handle that {} kept from the old pool gives {}", client_.name(), to_string(request.status));
  if (request.ok()) {
    uint64_t signer = 0;
    std::memcpy(&signer, call_.buffer.data(), sizeof signer);
    uint64_t& acknowledged = acknowledged_.at(request.page);
    POOL_CHECK(signer == (request.version == 0 ? 0 : signature_), "P1: {} reads a page that h{} wrote",
               client_.name(), signer);
    POOL_CHECK(request.version >= acknowledged, "P1: {} finds version {} of a page after writing version {}",
               client_.name(), request.version, acknowledged);
    if (request.operation == Operation::write) acknowledged = request.version;
  }
  later([this] { access(); });
}

}  // namespace pagepool::sim
