#pragma once

#include <deque>

#include "directory/serving/client_service.h"

namespace pagepool::directory {

/// Lets guests join and leave only as fast as the shards can be told. A job's processes come and go all at
/// once, and the news of them would otherwise keep the leader from etcd until it lost the lead.
///
/// Other clients are few, and never wait: they would try the standbys, which would then challenge the leader.
class Turnstile {
 public:
  Turnstile(Term& term, ClientService& clients) : term_(term), clients_(clients) {}

  void on_enrol(LinkId link, const Enrol& enrol);
  void on_leave(LinkId link, ClientId client);
  void run();

 private:
  [[nodiscard]] bool must_wait(LinkId link) const;

  Term& term_;
  ClientService& clients_;
  std::deque<std::pair<LinkId, Enrol>> joining_;
  std::deque<ClientId> leaving_;
};

}  // namespace pagepool::directory
