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
  sessions_[link] = {.link = link,
                     .host = hello.host,
                     .lease_end = context_.now + term,
                     .leased = continued,
                     .clock_id = hello.clock};
  network.send(link, HostWelcome{continued ? Standing::kContinued : Standing::kNew, term});
}

Session* Sessions::find(LinkId link) {
  const auto it = sessions_.find(link);
  if (it == sessions_.end()) return nullptr;
  if (context_.now < it->second.lease_end) return &it->second;
  context_.network.note("host_lease_lapsed");
  end(link);
  return nullptr;
}

Session* Sessions::renew(LinkId link) {
  Session* session = find(link);
  if (session == nullptr) return nullptr;
  session->lease_end = context_.now + context_.settings.host_lease;
  session->leased = true;
  return session;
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

void Sessions::prune() {
  for (auto it = hosts_.begin(); it != hosts_.end();) {
    const bool retired = context_.table.roster.is_retired(it->first);
    if (find(it->second.link) != nullptr && retired) end(it->second.link);
    it = retired ? hosts_.erase(it) : std::next(it);
  }
}

}  // namespace pagepool
