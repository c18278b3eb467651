#include "directory/leader.h"

#include "protocol/names.h"

namespace pagepool::directory {
namespace {

/// Beyond this much that waits for a commit, operators that ask for more are dropped.
constexpr size_t kMostHeldBytes = 256 << 20;

constexpr const char* kMadeAgain = "the pool was discarded and made again, or its etcd was wiped";
constexpr const char* kRestored = "the pool's etcd was restored from an old copy";

}  // namespace

Leader::Leader(Network& network, Ledger& ledger, const Settings& settings, Instant now)
    : ledger_(ledger),
      term_(network, ledger.table(), ledger.writer(), settings, now),
      planner_(term_),
      nodes_(term_, planner_.detector),
      caches_(term_),
      hosts_(term_, caches_),
      regions_(term_, planner_.chooser, caches_),
      admin_(term_, planner_, hosts_, ledger.leader_name()) {}

void Leader::on_accept(LinkId link, Role role, Instant now) {
  term_.watch.observe(now);
  term_.outbox.on_accept(link, role);
}

bool Leader::may_carry(LinkId link) {
  const Peer* peer = term_.outbox.peer(link);
  return peer != nullptr && term_.table.hosts().contains(peer->host);
}

void Leader::on_guest(LinkId link, LinkId carrier, Levels levels, Instant now) {
  on_accept(link, Role::kHost, now);
  Peer& guest = *term_.outbox.peer(link);
  guest.levels = levels;
  guest.carrier = carrier;
  guest.agent = term_.outbox.peer(carrier)->host;
}

void Leader::on_frame(LinkId link, const Frame& frame, Instant now) {
  term_.watch.observe(now);
  const Peer* found = term_.outbox.peer(link);
  if (found == nullptr || doubt_) return;
  const Peer peer = *found;
  bool accepted = false;
  if (peer.role == Role::kOperator) {
    accepted = from_operator(link, frame);
  } else if (peer.node != kNoNode) {
    accepted = from_node(peer.node, frame);
  } else if (peer.host != HostId{}) {
    accepted = from_host(link, peer.host, frame);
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
  if (peer->node != kNoNode) term_.watch.on_close(peer->node);
  if (peer->host != HostId{}) hosts_.on_close(peer->host);
}

Instant Leader::on_turn(Instant now) {
  term_.watch.observe(now);
  if (doubt_) return kNever;
  Instant due = planner_.detector.run();
  hosts_.run();
  caches_.run();
  term_.views.send_complete();
  if (term_.views.is_behind()) due = now;

  // What is decided now rides on the commit that is about to start.
  LedgerWriter& log = ledger_.writer();
  if (!log.transaction()) {
    planner_.run();
    if (planner_.repairer.is_behind() || planner_.returns.is_behind()) due = now;
    if (!log.is_backed_up() && regions_.make_changes()) due = now;
    term_.views.flush();
    if (planner_.has_stopped()) log.resign();
  }
  if (regions_.send_layouts()) due = now;
  if (regions_.has_layouts_waiting()) due = std::min(due, now + term_.watch.tick() / 16);
  term_.outbox.release();
  return due;
}

void Leader::on_commit() {
  if (doubt_ && ledger_.writer().committed() >= doubt_->first) return ledger_.halt(doubt_->second);
  term_.outbox.release();
}

bool Leader::from_stranger(LinkId link, Role role, const Frame& frame) {
  term_.confirm();
  if (role == Role::kServer) return dispatch<Join>(frame, [&](const Join& join) { on_join(link, join); });
  return dispatch<Enrol>(frame, [&](const Enrol& enrol) {
    if (!disowns(link, enrol.seen)) hosts_.on_enrol(link, enrol);
  });
}

bool Leader::disowns(LinkId link, Bookmark seen) {
  if (term_.table.extends(seen.position)) return false;
  term_.confirm();  // A deposed leader lacks the latest history too, and must not say this.
  term_.outbox.note("peer_disowned");
  term_.outbox.send(link, Disowned{seen.life == term_.table.life() ? kRestored : kMadeAgain});
  term_.outbox.close(link);
  return true;
}

void Leader::on_join(LinkId link, const Join& join) {
  if (term_.table.extends(join.position)) return nodes_.on_join(link, join);
  // A server left over from another life must not stop a pool that has servers of its own. Until it has one,
  // etcd may have been wiped by mistake, and an empty pool that looks healthy would hide that.
  const bool has_begun = term_.table.totals().newest_node != kNoNode;
  if (has_begun && join.life != term_.table.life() && disowns(link, {join.life, join.position})) return;
  const std::string witness = is_valid_name(join.profile.server) ? join.profile.server : "a server";
  doubt_ = {term_.confirm(), describe_lost_history(witness, join.position, term_.table.position())};
}

bool Leader::from_node(NodeId node, const Frame& frame) {
  const auto on_report = [&](const Report& report) {
    term_.watch.on_report(node, report);
    planner_.loads.on_report(node, report);
    planner_.health.on_report(node, report);
    hosts_.on_report(report);
    term_.views.answer(node);
  };
  const auto on_request = [&](const auto& request) {
    if (!request.range.empty()) planner_.mover.on_request(node, request);
  };
  const auto on_echoed = [&](const Echoed& echoed) { planner_.health.on_echoed(echoed.node, false); };
  return dispatch<Report>(frame, on_report) || dispatch<Echoed>(frame, on_echoed) ||
         dispatch<Publish, Abandon, Filled>(frame, on_request);
}

bool Leader::from_host(LinkId link, HostId host, const Frame& frame) {
  if (dispatch<Leave>(frame, [&](const Leave& /*leave*/) { hosts_.on_leave(host); })) return true;
  if (!term_.table.hosts().contains(host)) return true;  // It is retired, and has yet to hear that.
  bool accepted = true;
  const auto on_ask = [&](AskPermit& ask) { accepted = caches_.on_ask(link, host, std::move(ask)); };
  const auto on_presence = [&](const Presence& presence) {
    hosts_.on_presence(host, presence);
    planner_.health.on_presence(link, host, presence);
  };
  return dispatch<Presence>(frame, on_presence) ||
         dispatch<Echoed>(frame,
                          [&](const Echoed& echoed) { planner_.health.on_echoed(echoed.node, true); }) ||
         (dispatch<AskPermit>(frame, on_ask) && accepted) ||
         dispatch<Recall>(frame, [&](const Recall& recall) { caches_.on_recalled(host, recall); }) ||
         call_region(link, host, frame);
}

bool Leader::from_operator(LinkId link, const Frame& frame) {
  const auto on_call = [&](const AdminCall& call) {
    if (disowns(link, call.seen)) return;
    const AdminReply reply{to_text(admin_.call(call.json)), term_.table.bookmark()};
    term_.confirm();
    term_.outbox.send(link, reply);
  };
  return term_.outbox.held_bytes() < kMostHeldBytes &&
         (dispatch<AdminCall>(frame, on_call) || call_region(link, {}, frame));
}

bool Leader::call_region(LinkId link, HostId host, const Frame& frame) {
  bool accepted = false;
  return dispatch<RegionCall>(
             frame, [&](RegionCall& call) { accepted = regions_.on_call(link, host, std::move(call)); }) &&
         accepted;
}

}  // namespace pagepool::directory
