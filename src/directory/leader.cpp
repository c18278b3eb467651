#include "directory/leader.h"

#include "directory/serving/file_check.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

/// Beyond this much that waits for a commit, operators that ask for more are dropped.
constexpr size_t kMostHeldBytes = 256 << 20;
constexpr size_t kMostWaitingCalls = 16;

constexpr const char* kMadeAgain = "the pool was discarded and made again, or its etcd was wiped";
constexpr const char* kRestored = "the pool's etcd was restored from an old copy";

}  // namespace

Leader::Leader(Network& network, ReplicatedLog& log, const Settings& settings, const Survey& survey,
               Instant now)
    : log_(log),
      term_(network, log.table(), log.writer(), settings, now, log.began_vouched()),
      planner_(term_),
      shards_(term_),
      caches_(term_),
      clients_(term_, caches_),
      times_(term_),
      regions_(term_, planner_.chooser, clients_, caches_, times_),
      traffic_(term_, times_),
      events_(term_),
      admin_(term_, planner_, clients_, traffic_, corrupt_, settings_, agents_, survey, log.leader_name()) {
  term_.add_event("leader", log.leader_name() + " leads" + describe_differences(settings, term_));
}

bool Leader::on_accept(LinkId link, Role role, Instant connected, Instant now) {
  term_.watch.observe(now);
  if (connected < term_.watch.began()) return false;
  term_.outbox.on_accept(link, role, connected);
  return true;
}

bool Leader::may_carry(LinkId link) {
  const Peer* peer = term_.outbox.peer(link);
  return peer != nullptr && term_.table.clients().contains(peer->client);
}

void Leader::on_guest(LinkId link, LinkId carrier, Levels levels, Instant now) {
  term_.watch.observe(now);
  term_.outbox.on_accept(link, Role::kClient, now);
  Peer& guest = *term_.outbox.peer(link);
  guest.levels = levels;
  guest.carrier = carrier;
  guest.agent = term_.outbox.peer(carrier)->client;
}

void Leader::on_guests_present(std::span<const GuestStamp> stamps, Instant now) {
  term_.watch.observe(now);
  if (!doubt_) clients_.on_heard(stamps);
}

void Leader::on_frame(LinkId link, const Frame& frame, Instant now) {
  term_.watch.observe(now);
  const Peer* found = term_.outbox.peer(link);
  if (found == nullptr || doubt_) return;
  // The entry goes if the link is closed, and its texts would be dear to copy.
  const Peer peer{.role = found->role, .shard = found->shard, .client = found->client};
  bool accepted = false;
  if (peer.role == Role::kOperator) {
    accepted = from_operator(link, frame);
  } else if (peer.shard != kNoShard) {
    accepted = from_shard(peer.shard, frame);
  } else if (peer.client != ClientId{}) {
    accepted = from_client(link, peer.client, frame);
  } else {
    accepted = from_stranger(link, peer.role, frame);
  }
  if (accepted) return;
  term_.outbox.note("bad_message_to_directory");
  forget(link);
  term_.outbox.close(link);
}

void Leader::on_close(LinkId link, Instant now) {
  term_.watch.observe(now);
  forget(link);
  term_.outbox.on_close(link);
}

void Leader::forget(LinkId link) {
  const Peer* peer = term_.outbox.peer(link);
  if (peer == nullptr) return;
  if (peer->shard != kNoShard) term_.watch.on_close(peer->shard);
  if (peer->client != ClientId{}) clients_.on_close(peer->client);
}

Instant Leader::on_turn(Instant now) {
  term_.watch.observe(now);
  if (doubt_) return kNever;
  Instant due = planner_.health.run();
  if (vouching_.fires(now, term_.watch.tick())) store_vouching();
  clients_.run();
  due = std::min(due, turnstile_.run());
  if (caches_.run()) due = now;
  settings_.run();
  traffic_.run();
  term_.views.send_complete();
  if (term_.views.has_more_to_send()) due = now;

  // What is decided now rides on the commit that is about to start.
  LogWriter& log = log_.writer();
  if (!log.transaction()) {
    planner_.run(clients_.last_readers(), is_vouched_);
    if (planner_.mover.due() == kNever) answer_calls();
    due = std::min(due, planner_.mover.due());
    if (planner_.repairer.is_behind() || planner_.returns.is_behind()) due = now;
    if (!log.is_backed_up() && regions_.make_changes()) due = now;
    term_.views.flush();
    if (clients_.welcome_announced()) due = now;
    if (planner_.has_stopped()) log.resign();
  }
  events_.run();
  if (regions_.send_layouts()) due = now;
  if (regions_.has_layouts_waiting()) due = std::min(due, now + term_.watch.tick() / 16);
  due = std::min(due, feed_.run());
  term_.outbox.release();
  return due;
}

void Leader::store_vouching() {
  // An image that nobody has joined again would otherwise pass its word on to a standby that they do reach.
  const bool is_heard = !term_.watch.has_gathered() || planner_.health.reports().hears_half();
  is_vouched_ = term_.watch.is_vouched(term_.table);
  log_.writer().set_vouched(is_heard && is_vouched_);
  if (is_heard && is_vouched_) term_.watch.note_holders(term_.table);
  // A shard that is away may come back with any mark since the last that it vouched for.
  const auto is_away = [fate = term_.fates()](const auto& listed) {
    return listed.second.evicted() && fate(listed.first) == transition::Fate::kAway;
  };
  const Contact* last = term_.watch.last_to_vouch();
  if (last != nullptr && std::ranges::none_of(term_.table.shards(), is_away))
    log_.writer().on_vouched(last->vouched);
}

std::string Leader::status() const {
  Json status = admin_.status();
  status["top"] = admin_.top();
  return to_text(status);
}

void Leader::on_commit() {
  if (doubt_ && log_.writer().committed() >= doubt_->first) return log_.halt(doubt_->second);
  term_.outbox.release();
}

bool Leader::from_stranger(LinkId link, Role role, const Frame& frame) {
  term_.prove_leadership();
  if (role == Role::kServer) return dispatch<Join>(frame, [&](const Join& join) { on_join(link, join); });
  if (frame.type == AdminCall::kType) {
    const auto call = codec::decode<AdminCall>(frame.fields);
    return call && Admin::is_open_to_clients(call->json) && from_operator(link, frame);
  }
  return dispatch<Enrol>(frame, [&](const Enrol& enrol) {
    if (disowns(link, enrol.seen) || disowns(link, enrol.seen_by_others)) return;
    agents_.on_enrol(link, enrol);
    turnstile_.on_enrol(link, enrol);
  });
}

bool Leader::disowns(LinkId link, Bookmark seen) {
  if (term_.table.extends(seen.position)) return false;
  term_.prove_leadership();  // A deposed leader lacks the latest history too, and must not say this.
  term_.outbox.note("peer_disowned");
  term_.outbox.send(link, Disowned{seen.life == term_.table.life() ? kRestored : kMadeAgain});
  term_.outbox.close(link);
  return true;
}

void Leader::on_join(LinkId link, const Join& join) {
  if (term_.table.extends(join.position)) return turnstile_.on_join(link, join);
  if (is_of_another_pool(term_.table, join) && disowns(link, {join.life, join.position})) return;
  doubt_history(is_valid_name(join.profile.server) ? join.profile.server : "a server", join.position);
}

void Leader::doubt_history(std::string_view reporter, Position seen) {
  doubt_ = {term_.prove_leadership(), describe_lost_history(reporter, seen, term_.table.position())};
}

// A link can outlast the return of this machine to an image, so a Join is not the only news of that.
void Leader::on_report(ShardId shard, const Report& report) {
  const std::string& server = term_.table.shard(shard).server->name();
  if (!term_.table.extends(report.position)) return doubt_history(server, report.position);
  term_.watch.on_report(shard, report);
  planner_.loads.on_report(shard, report);
  planner_.health.on_report(shard, report);
  clients_.on_report(report);
  traffic_.on_report(report);
  corrupt_.on_report(shard, report);
  term_.views.answer(shard);
  for (const SiblingLine& line : report.siblings) {
    if (line.position.term == term_.table.position().term && !term_.table.extends(line.position))
      return doubt_history(server, line.position);
    if (!term_.views.on_line(shard, line)) continue;
    term_.watch.on_line(line);
    planner_.loads.on_count(line.shard, line.accesses);
  }
}

bool Leader::from_shard(ShardId shard, const Frame& frame) {
  const auto take_report = [&](const Report& report) { on_report(shard, report); };
  const auto on_request = [&](const auto& request) {
    if (!request.range.empty()) planner_.mover.on_request(shard, request);
  };
  const auto on_echoed = [&](const Echoed& echoed) {
    planner_.health.on_echoed(echoed.shard, false);
    planner_.repairer.witnesses().on_echoed(shard, echoed.shard);
  };
  const auto on_adopt = [&](const Adopt& request) {
    if (!request.range.empty()) planner_.repairer.adopt(shard, request);
  };
  const auto on_awaiting = [&](const AwaitingView& /*awaiting*/) { term_.watch.on_heard(shard); };
  return dispatch<Report>(frame, take_report) || dispatch<AwaitingView>(frame, on_awaiting) ||
         dispatch<Echoed>(frame, on_echoed) || dispatch<Publish, Abandon, Filled>(frame, on_request) ||
         dispatch<Adopt>(frame, on_adopt);
}

bool Leader::from_client(LinkId link, ClientId client, const Frame& frame) {
  if (dispatch<Leave>(frame, [&](const Leave& /*leave*/) { turnstile_.on_leave(link, client); })) return true;
  if (!term_.table.clients().contains(client)) return true;  // It is retired, and has yet to hear that.
  bool accepted = true;
  const auto on_ask = [&](AskPermit& ask) { accepted = caches_.on_ask(link, client, std::move(ask)); };
  const auto on_follow = [&](const FollowLayouts& follow) { accepted = feed_.on_follow(link, follow); };
  const auto on_presence = [&](const Presence& presence) {
    clients_.on_presence(client, presence);
    traffic_.on_presence(term_.outbox.peer(link)->job, presence);
    planner_.health.on_presence(link, client, presence);
  };
  return dispatch<Presence>(frame, on_presence) ||
         dispatch<Echoed>(frame,
                          [&](const Echoed& echoed) { planner_.health.on_echoed(echoed.shard, true); }) ||
         (dispatch<AskPermit>(frame, on_ask) && accepted) ||
         (dispatch<FollowLayouts>(frame, on_follow) && accepted) ||
         dispatch<Recall>(frame, [&](const Recall& recall) { caches_.on_recalled(client, recall); }) ||
         call_region(link, client, frame);
}

bool Leader::from_operator(LinkId link, const Frame& frame) {
  const auto take = [&](AdminCall& call) {
    calls_.emplace_back(link, std::move(call));
    if (calls_.size() == kMostWaitingCalls || !planner_.mover.join_beat()) answer_calls();
  };
  return term_.outbox.held_bytes() < kMostHeldBytes &&
         (dispatch<AdminCall>(frame, take) || call_region(link, {}, frame));
}

void Leader::answer_calls() {
  for (const auto& [link, call] : std::exchange(calls_, {})) {
    if (term_.outbox.peer(link) == nullptr || disowns(link, call.seen)) continue;
    term_.outbox.peer(link)->caller = is_valid_name(call.user) ? call.user : "an operator";
    term_.commander = link;
    const std::optional<Json> answer = admin_.call(call.json);
    term_.commander = kNoLink;
    if (!answer) {
      term_.outbox.close(link);
      continue;
    }
    const AdminReply reply{to_text(*answer), term_.table.bookmark()};
    term_.prove_leadership();
    term_.outbox.send(link, reply);
  }
}

bool Leader::call_region(LinkId link, ClientId client, const Frame& frame) {
  bool accepted = false;
  const auto on_call = [&](RegionCall& call) {
    if (client != ClientId{} && changes_the_pool(call.verb) && clients_.may_be_late(client)) {
      accepted = true;
      return clients_.on_close(client);
    }
    accepted = call.verb == RegionVerb::kTakeOver && client != ClientId{};
    if (accepted) return clients_.on_take_over(link, client, call.tag);
    accepted = regions_.on_call(link, client, std::move(call));
  };
  return dispatch<RegionCall>(frame, on_call) && accepted;
}

}  // namespace pagepool::directory
