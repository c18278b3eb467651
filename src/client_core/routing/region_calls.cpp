#include "client_core/routing/region_calls.h"

#include "protocol/levels.h"

namespace pagepool {

void RegionCalls::start(CallId id, RegionCall message, Instant deadline) {
  if (profile_.first_issuer) message.issuer = profile_.first_issuer(region_of(message.key), 0);
  calls_.push_back({id, std::move(message), deadline});
}

void RegionCalls::finish(Status status, std::string message, std::vector<Region> regions) {
  results_.push_back({calls_.front().id, status, std::move(message), std::move(regions)});
  calls_.pop_front();
}

bool RegionCalls::note_issuers(const RegionReply& reply) const {
  bool all_agree = true;
  for (size_t index = 0; profile_.first_issuer && index < reply.issuers.size(); ++index) {
    const uint64_t issuer = reply.issuers[index];
    all_agree = profile_.first_issuer(reply.regions[index].id, issuer) == issuer && all_agree;
  }
  return all_agree;
}

bool RegionCalls::on_reply(RegionReply& reply) {
  if (calls_.empty() || calls_.front().message.tag != reply.tag) return true;
  const RegionCall& call = calls_.front().message;
  if (reply.issuers.size() > reply.regions.size()) return false;
  const bool has_own_ids = note_issuers(reply);
  if (reply.status == Status::ok && opens_a_region(call.verb)) {
    if (reply.regions.size() != 1) return false;
    if (!has_own_ids) {
      finish(
          Status::invalid,
          "the region " + call.name +
              " exists, but this process may hold its id for another region, from before the pool was made "
              "again or its etcd was restored. Start the program again to use it");
      return true;
    }
    mappings_.open(reply);
  }
  if (call.verb == RegionVerb::kDescribe && reply.facts.size() != reply.regions.size()) return false;
  const bool dropped = reply.status == Status::ok && call.verb == RegionVerb::kDrop;
  // A call with a key is about one region with that name, and another may have taken the name since.
  const bool is_missing = reply.status == Status::no_region && call.key == 0;
  if (dropped || is_missing) mappings_.forget(call.name);
  finish(reply.status, std::move(reply.message), std::move(reply.regions));
  results_.back().checkpoint = reply.checkpoint;
  results_.back().facts = std::move(reply.facts);
  return true;
}

void RegionCalls::on_progress(uint64_t tag, Instant now) {
  if (calls_.empty() || calls_.front().message.tag != tag) return;
  for (Call& call : calls_) call.deadline = std::max(call.deadline, now + profile_.directory_timeout);
}

void RegionCalls::on_lease_expired() {
  for (Call& call : calls_) call.has_lapsed = changes_the_pool(call.message.verb);
  std::erase_if(calls_, [&](const Call& call) {
    if (!call.has_lapsed || call.sent_on != kNoLink) return false;
    results_.push_back({call.id, Status::lease_expired,
                        "this client's lease has lapsed, so it changes nothing until it renews. Others may "
                        "have taken its work over"});
    return true;
  });
}

void RegionCalls::fail_all(Status status, const std::string& message) {
  while (!calls_.empty()) finish(status, message);
}

Instant RegionCalls::advance(Instant now) {
  while (!calls_.empty()) {
    const RegionCall& call = calls_.front().message;
    if (calls_.front().has_lapsed && calls_.front().sent_on != directory_.enrolled_link()) {
      finish(Status::unavailable,
             "this client's lease lapsed before the directory answered, which may have carried out the call");
      continue;
    }
    if (now < calls_.front().deadline) break;
    finish(Status::unavailable, changes_the_pool(call.verb) && call.tag != 0
                                    ? "the directory did not answer in time, and may yet carry out the call"
                                    : "the directory did not answer in time");
  }
  if (calls_.empty()) return kNever;
  Call& call = calls_.front();
  const LinkId link = directory_.enrolled_link();
  if (link != kNoLink && call.sent_on != link && (!changes_the_pool(call.message.verb) || is_vouched_for())) {
    call.sent_on = link;
    directory_.send(call.message);
  }
  return call.deadline;
}

// The directory notices a pause only on a link that was open through it, and this client's clock may have
// stood still. So a shard must show that the lease has lasted until the link opened.
bool RegionCalls::is_vouched_for() {
  if (!lease_.held()) return true;
  if (!enrolled_at_) return false;
  if (shards_.has_renewed_since(*enrolled_at_)) return true;
  if (std::exchange(sought_for_, directory_.enrolled_link()) != directory_.enrolled_link())
    shards_.want_vouchers();
  return false;
}

}  // namespace pagepool
