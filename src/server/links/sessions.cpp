#include "server/links/sessions.h"

namespace pagepool {

Sessions::~Sessions() {
  for (const auto& [client, known] : clients_) end(known.link);
}

void Sessions::open(LinkId link, const ClientHello& hello) {
  Network& network = context_.network;
  if (hello.shard != context_.self || hello.client == ClientId{}) return network.close(link);
  if (context_.table.roster.is_retired(hello.client)) {
    network.send(link, ClientWelcome{Standing::kRetired, {}});
    return network.close(link);
  }
  KnownClient& known = clients_[hello.client];
  if (hello.generation <= known.generation) {
    network.note("overtaken_hello_refused");
    return network.close(link);
  }
  end(known.link);
  known.generation = hello.generation;
  known.link = link;
  const bool continued = context_.now < known.lease_end;
  const Duration length = context_.settings.host_lease;
  // A hello may have been long on its way, so it extends nothing. A client with no lease has that long to ask
  // for one.
  const Instant lease_end = continued ? known.lease_end : context_.now + length;
  sessions_[link] = {.link = link,
                     .client = hello.client,
                     .lease_end = lease_end,
                     .lease_length = length,
                     .leased = continued};
  ClientWelcome welcome{continued ? Standing::kContinued : Standing::kNew, length, context_.now,
                        review_allowance(sessions_[link])};
  if (!continued && hello.has_lease) {
    welcome.newest = context_.table.newest;
    for (const auto& [shard, member] : context_.table.members) {
      if (!member.evicted) welcome.members.push_back(shard);
    }
  }
  network.send(link, welcome);
}

Allowance Sessions::review_allowance(Session& session) {
  admission_.age(session.need, context_.now);
  return admission_.allowance_for(session.need);
}

bool Sessions::is_running(Instant lease_end) const { return context_.now < lease_end; }

Session* Sessions::find(LinkId link) {
  const auto it = sessions_.find(link);
  if (it == sessions_.end()) return nullptr;
  if (is_running(it->second.lease_end)) return &it->second;
  context_.network.note("host_lease_lapsed");
  end(link);
  return nullptr;
}

Session* Sessions::find(ClientId client, uint64_t generation) {
  const auto known = clients_.find(client);
  return known != clients_.end() && known->second.generation == generation ? find(known->second.link)
                                                                           : nullptr;
}

void Sessions::renew(Session& session, const Renew& request) {
  const Instant longest = context_.now + std::exchange(session.lease_length, context_.settings.host_lease);
  session.lease_end = std::max(session.lease_end, std::min(request.lease_end, longest));
  session.leased = true;
  session.clock.observe(request.sent, context_.now, context_.settings);
  context_.network.send(session.link, Renewed{.sent = request.sent,
                                              .stamp = context_.now,
                                              .allowance = review_allowance(session),
                                              .clock = context_.network.clock_id(context_.now),
                                              .attests = true,
                                              .lease = session.lease_length});
}

void Sessions::end(LinkId link) {
  const auto it = sessions_.find(link);
  if (it == sessions_.end()) return;
  KnownClient& known = clients_[it->second.client];
  if (it->second.leased) known.lease_end = it->second.lease_end;
  known.link = kNoLink;
  sessions_.erase(it);
  context_.network.close(link);
}

std::vector<ClientId> Sessions::leased_clients() const {
  std::vector<ClientId> leased;
  for (const auto& [client, known] : clients_) {
    const auto it = sessions_.find(known.link);
    if (it != sessions_.end() && it->second.leased && is_running(it->second.lease_end))
      leased.push_back(client);
  }
  return leased;
}

void Sessions::prune() {
  for (auto it = clients_.begin(); it != clients_.end();) {
    const bool retired = context_.table.roster.is_retired(it->first);
    if (find(it->second.link) != nullptr && retired) end(it->second.link);
    it = retired ? clients_.erase(it) : std::next(it);
  }
}

}  // namespace pagepool
