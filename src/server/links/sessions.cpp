#include "server/links/sessions.h"

namespace pagepool {

Sessions::~Sessions() {
  for (const auto& [host, known] : hosts_) end(known.link);
}

void Sessions::open(LinkId link, const HostHello& hello) {
  Network& network = context_.network;
  if (hello.node != context_.self || hello.host == HostId{}) return network.close(link);
  if (context_.table.roster.is_retired(hello.host)) {
    network.send(link, HostWelcome{Standing::kRetired, {}});
    return network.close(link);
  }
  KnownHost& known = hosts_[hello.host];
  if (hello.generation <= known.generation) {
    network.note("overtaken_hello_refused");
    return network.close(link);
  }
  end(known.link);
  known.generation = hello.generation;
  known.link = link;
  const bool continued = context_.now < known.lease_end;
  const Duration term = context_.settings.host_lease;
  // A hello may have been long on its way, so it extends nothing. A host with no lease has a term to ask for
  // one.
  const Instant lease_end = continued ? known.lease_end : context_.now + term;
  sessions_[link] = {.link = link, .host = hello.host, .lease_end = lease_end, .leased = continued};
  network.send(link, HostWelcome{continued ? Standing::kContinued : Standing::kNew, term, context_.now});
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

void Sessions::renew(Session& session, const Renew& request) {
  const Instant longest = context_.now + context_.settings.host_lease;
  session.lease_end = std::max(session.lease_end, std::min(request.lease_end, longest));
  session.leased = true;
  session.clock.observe(request.sent, context_.now, context_.settings);
  context_.network.send(session.link, Renewed{request.sent, context_.now});
}

void Sessions::end(LinkId link) {
  const auto it = sessions_.find(link);
  if (it == sessions_.end()) return;
  KnownHost& known = hosts_[it->second.host];
  if (it->second.leased) known.lease_end = it->second.lease_end;
  known.link = kNoLink;
  sessions_.erase(it);
  context_.network.close(link);
}

std::vector<HostId> Sessions::leased_hosts() const {
  std::vector<HostId> leased;
  for (const auto& [host, known] : hosts_) {
    const auto it = sessions_.find(known.link);
    if (it != sessions_.end() && it->second.leased && is_running(it->second.lease_end))
      leased.push_back(host);
  }
  return leased;
}

std::vector<LinkId> Sessions::take_holders() {
  std::vector<LinkId> links;
  for (const auto& [host, known] : hosts_) {
    Session* session = find(known.link);
    if (session != nullptr && std::exchange(session->holds, false)) links.push_back(session->link);
  }
  return links;
}

void Sessions::prune() {
  for (auto it = hosts_.begin(); it != hosts_.end();) {
    const bool retired = context_.table.roster.is_retired(it->first);
    if (find(it->second.link) != nullptr && retired) end(it->second.link);
    it = retired ? hosts_.erase(it) : std::next(it);
  }
}

}  // namespace pagepool
