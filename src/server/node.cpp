// Routes a node's messages and timers. node_view.cpp applies the directory's changes.
#include "server/node.h"

#include "base/overloaded.h"
#include "protocol/access_rules.h"

namespace pagepool {
namespace {

constexpr uint64_t kHeartbeatsPerSweep = 4;
constexpr int kHostListsPerRetirement = 8;

}  // namespace

Node::Node(NodeContext context, DirectoryLink& directory)
    : context_(std::move(context)),
      directory_(directory),
      partners_(context_,
                {.relinked = [this](NodeId node) { replicator_.on_relinked(node); },
                 .bulk_link_lost = [this](NodeId node) { transfers_.on_link_lost(node); },
                 .finished_below = [this](NodeId node) { return replicator_.finished_below(node); }}) {}

void Node::on_frame(LinkId link, const Frame& frame) {
  bool understood = true;
  if (Session* session = sessions_.find(link)) {
    understood = from_host(*session, frame);
  } else if (const NodeId partner = partners_.node_at(link); partner != kNoNode) {
    understood = from_partner(partner, frame);
  } else if (const auto* caller = callers_.hear(link)) {
    understood = caller->node != kNoNode ? from_caller(link, caller->node, frame)
                                         : from_stranger(link, caller->role, frame);
  } else {
    examiner_.on_frame(link, frame);
  }
  context_.network.send_packs();
  if (understood) return;
  context_.network.note("malformed_message");
  on_close(link);
}

void Node::on_close(LinkId link) {
  sessions_.end(link);
  callers_.close(link);
  partners_.on_close(link);
  examiner_.on_close(link);
  context_.network.send_packs();
}

bool Node::from_stranger(LinkId link, Role role, const Frame& frame) {
  if (role == Role::kServer)
    return dispatch<PeerHello>(frame, [&](const PeerHello& hello) { callers_.on_hello(link, hello); });
  return dispatch<HostHello>(frame, [&](const HostHello& hello) {
    if (callers_.hand_over(link, hello)) sessions_.open(link, hello);
  });
}

bool Node::from_host(Session& session, const Frame& frame) {
  if (frame.type == Probe::kType) return echo_probe(context_.network, session.link, frame);
  bool well_formed = true;
  const Overloaded handle{
      [&](const Access& access, Bytes payload) {
        well_formed = well_formed && is_well_formed(access, payload);
        if (well_formed) primary_.on_access(session, access, payload);
      },
      [&](Renew& renew) {
        well_formed = is_plausible(renew.sent);
        if (!well_formed) return;
        sessions_.renew(session, renew);
        confirmed_.learn_from_host(session.host, std::move(renew.confirmation));
      },
      [&](GuestConfirmations& news) { confirmed_.learn_from_agent(news); },
      [&](const Revoked& revoked) { holders_.on_revoked(session, revoked); },
  };
  return dispatch<Access, Renew, GuestConfirmations, Revoked>(frame, handle) && well_formed;
}

bool Node::from_caller(LinkId link, NodeId from, const Frame& frame) {
  if (frame.type == Probe::kType) return echo_probe(context_.network, link, frame);
  bool open = true;
  const Overloaded handle{
      [&](const Replicate& write, Bytes payload) {
        open = open && backup_.on_replicate(link, from, write, payload);
      },
      [&](const Ask& ask) {
        partners_.meet(from);
        creditor_.on_ask(link, ask);
      },
      [&](const Pages& chunk) {
        creditor_.on_chunk(link, chunk.transfer);
        intake_.on_pages(link, from, chunk, frame.payload);
      },
      [&](const Versions& chunk) {
        creditor_.on_chunk(link, chunk.transfer);
        intake_.on_versions(link, from, chunk);
      },
      [&](const Ping& ping) {
        backup_.on_finished(from, ping.finished_below);
        callers_.on_ping(link, from, ping);
      },
      [&](Confirmations& news) {
        for (HostConfirmation& item : news.hosts) confirmed_.learn(item.host, std::move(item.confirmation));
      },
      [&](const Echo& echo) { trial_.reflect(link, echo, frame.payload); },
      [&](const Pull& pull) { transfers_.on_pull(from, pull); },
      [&](const Handover& handover) {
        handovers_.emplace_back(link, handover);
        echo_handovers();
      },
  };
  return dispatch<Replicate, Ask, Pages, Versions, Ping, Confirmations, Echo, Pull, Handover>(frame, handle);
}

bool Node::from_partner(NodeId from, const Frame& frame) {
  const Overloaded handle{
      [&](const Replicated& confirmation) {
        stalls_.on_heard(from);
        replicator_.on_replicated(from, confirmation);
        if (mover_.is_frozen(confirmation.key)) context_.turn_by(context_.now);
      },
      [&](const Credit& credit) { transfers_.on_credit(from, credit); },
      [&](const PagesReceived& receipt) { transfers_.on_received(from, receipt); },
      [&](const Echo& echo) { trial_.on_return(echo, frame.payload); },
      [&](const Pong& pong) {
        stalls_.on_pong(from, pong.asked);
        partners_.on_pong(from, pong);
      },
      [&](const Handover& handover) { mover_.on_handover(handover); },
  };
  return dispatch<Replicated, Credit, PagesReceived, Echo, Pong, Handover>(frame, handle);
}

Instant Node::on_turn() {
  if (context_.now < context_.next_turn) return context_.next_turn;
  context_.next_turn = kNever;
  if (context_.now >= next_heartbeat_) heartbeat();
  if (partners_.take_news()) report();
  context_.turn_by(next_heartbeat_);

  // First, so that the probe does not wait behind this turn's chunks.
  const bool copies = transfers_.is_active() || creditor_.is_active() || trial_.is_active();
  if (copies && context_.budget.claim_probe(context_.now)) partners_.probe();
  creditor_.on_turn();
  takeover_.on_turn();
  // Before the mover, so that a slice that has just thawed is served before the next one freezes.
  primary_.on_turn();
  partners_.on_turn();
  holders_.on_turn();
  mover_.on_turn();
  repairer_.on_turn();
  transfers_.on_turn();
  trial_.on_turn();
  confirmed_.on_turn();
  scrubber_.on_turn();
  context_.turn_by(context_.frames.tidy(context_.now));
  context_.network.send_packs();
  return context_.next_turn;
}

void Node::heartbeat() {
  next_heartbeat_ = context_.now + context_.settings.heartbeat;
  if (std::exchange(survey_is_stale_, false)) survey_table();
  partners_.on_heartbeat(named_);
  examiner_.on_heartbeat();
  callers_.prune();
  replicator_.on_heartbeat();
  mover_.on_heartbeat();
  trial_.on_heartbeat();
  mender_.on_heartbeat();
  scrubber_.on_heartbeat();
  forwarding_.age(context_.now);
  handovers_.clear();  // Their sources ask again at each heartbeat.
  report();

  if (++heartbeats_ % kHeartbeatsPerSweep != 0) return;
  sessions_.prune();
  holders_.keep_only(primary_extents_);
  backup_.keep_only(named_);
  confirmed_.pass_on(partners_, named_);
  confirmed_.start_sweep();
}

void Node::report() {
  const uint32_t closed = context_.table.closed_region;
  const bool delays_seal =
      context_.table.closed_to_seal && replicator_.any_in({page_key(closed, 0), page_key(closed + 1, 0)});
  // An evicted primary that still reads under our lease does not show the unfinished writes that we hold.
  if (!delays_seal && !replicator_.any_from_retired_host() && context_.now >= callers_.evicted_leases_end())
    settled_ = applied_;
  const ShardCounters& counters = context_.counters;
  Report report{settled_, partners_.suspects(), context_.frames.used(), counters.reads + counters.writes,
                counters.pages_sent};
  report.sending =
      transfers_.bottleneck() != Bottleneck::kNone ? transfers_.bottleneck() : mover_.bottleneck();
  report.receiving = creditor_.bottleneck();
  if (context_.now >= next_host_list_) {
    next_host_list_ = context_.now + context_.settings.host_retirement / kHostListsPerRetirement;
    report.leased_hosts = sessions_.leased_hosts();
  }
  report.troubles = stalls_.take();
  examiner_.report_to(report.troubles);
  heat_.fill(report, context_.now);
  directory_.send(report);
}

}  // namespace pagepool
