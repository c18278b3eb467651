#include "host/node_links.h"

#include <absl/container/btree_set.h>

#include "host/outcomes.h"
#include "host/pacing.h"
#include "protocol/agent_messages.h"

namespace pagepool {
namespace {

constexpr int kRenewalsInTerm = 5;
constexpr uint32_t kWritesBetweenRenewals = 256;
constexpr size_t kVouchers = 3;
// A host renews its links in this many groups, which spreads the load and still wakes it only a few times.
constexpr uint64_t kRenewalGroups = 4;

using State = NodeLink::State;

}  // namespace

void NodeLinks::update(LifeId life, HostId host, const Members& members, Instant now) {
  life_ = life;
  host_ = host;
  absl::btree_set<NodeId> gone;
  if (members.complete) {
    knows_members_ = true;
    for (const auto& [node, link] : links_) gone.insert(node);
  }
  for (const Member& member : members.members) {
    if (member.evicted) {
      gone.insert(member.id);
    } else {
      gone.erase(member.id);
      add(member, now);
    }
  }
  if (gone.empty()) return;
  for (const NodeId node : gone) remove(node);
  // Accesses to healthy nodes have been timing out too, wherever a failed one was the backup.
  for (auto& [node, link] : links_) link.window.reopen(now);
}

void NodeLinks::add(const Member& member, Instant now) {
  const auto [entry, added] = links_.try_emplace(
      member.id,
      NodeLink{.node = member.id, .address = member.address, .process = member.process, .due = now});
  if (!added) return;
  by_node_.emplace(member.id, &entry->second);
  wake_ = now;
}

void NodeLinks::remove(NodeId node) {
  if (NodeLink* link = find(node)) close(*link);
  by_node_.erase(node);
  links_.erase(node);
}

void NodeLinks::dial(NodeLink& link, Instant now) {
  link.id = network_.dial(link.address);
  link.state = State::kDialled;
  by_link_.emplace(link.id, &link);
  ask(link, now);
  network_.send(link.id, HostHello{host_, link.node, order_, life_, link.process, nonce_});
}

void NodeLinks::close(NodeLink& link) {
  if (link.state == State::kDown) return;
  if (link.state == State::kUnvouched) --unvouched_;
  if (link.ready()) --ready_;
  ++closed_;
  network_.close(link.id);
  by_link_.erase(link.id);
  link.gauge.on_settled();
  link.train.on_link_lost();
  link = {.node = link.node,
          .address = std::move(link.address),
          .process = link.process,
          .failures = link.failures,
          .gauge = link.gauge,
          .train = link.train};
  changed_ = true;
}

void NodeLinks::fail(NodeLink& link, Instant now) {
  close(link);
  link.due = now + redial_pause(settings_, ++link.failures, nonce_);
  wake_ = std::min(wake_, link.due);
}

void NodeLinks::close_all(Instant now) {
  for (auto& [node, link] : links_) {
    close(link);
    link.failures = 0;
    link.due = now;
  }
  wake_ = now;
}

void NodeLinks::ask(NodeLink& link, Instant now) {
  link.question = {now, ++order_};
  link.gauge.on_asked(now);
  wake_ = std::min(wake_, now + settings_.link_timeout);
}

void NodeLinks::renew(NodeLink& link, Instant now) {
  link.renew_again = link.question.has_value();
  if (link.renew_again) return;
  link.writes = 0;
  ask(link, now);
  // The node's clock has come at least this far. If ours stood still, we only ask for less.
  const Duration passed = now - link.stamp_read;
  link.lease_end = link.stamp + passed - settings_.drift_over(passed) + link.term;
  network_.send(link.id, Renew{now, catch_up(link.confirmed, writes_.confirmation()), link.lease_end,
                               link.node == kAgentNode && lease_.wanted(), vouchers_});
}

void NodeLinks::plan_renewal(NodeLink& link, Instant now) {
  // A guest renews as it sends its Presence, which wakes the agent once for both.
  const uint64_t phase = nonce_ + (link.node == kAgentNode ? 0 : raw(link.node) * (1024 / kRenewalGroups));
  link.due = next_beat(now, link.term / kRenewalsInTerm, phase);
  wake_ = std::min(wake_, link.due);
}

void NodeLinks::make_ready(NodeLink& link, Instant now) {
  if (link.state == State::kUnvouched) --unvouched_;
  renew(link, now);  // Accesses name the lease that it asks for, and any vouching is still fresh.
  link.state = State::kReady;
  ++ready_;
  changed_ = true;
  plan_renewal(link, now);
  send_probe(link, now);
}

bool NodeLinks::on_welcome(NodeLink& link, const HostWelcome& welcome, Instant now) {
  if (link.state != State::kDialled || welcome.standing > Standing::kNew || welcome.lease <= Duration{} ||
      welcome.lease > kLongestTimeout || !is_plausible(welcome.stamp)) {
    return false;
  }
  link.term = welcome.lease;
  link.stamp = welcome.stamp;
  link.stamp_read = now;
  link.question.reset();
  if (welcome.standing == Standing::kContinued) {
    network_.note("host_link_continued");
    make_ready(link, now);
    return true;
  }
  link.state = State::kUnvouched;
  link.welcomed = ++order_;
  ++unvouched_;
  if (lease_.wanted()) {
    make_ready(link, now);
  } else {
    vouchers_wanted_ = true;
  }
  return true;
}

bool NodeLinks::on_renewed(NodeLink& link, const Renewed& renewed, Instant now) {
  if (!link.ready() || !link.question || link.question->sent != renewed.sent || !is_plausible(renewed.stamp))
    return false;
  link.failures = 0;
  if (link.node == kAgentNode) vouchers_ = renewed.vouchers;
  link.stamp = renewed.stamp;
  link.stamp_read = now;
  const Duration left = std::min(link.lease_end - renewed.stamp, link.term);
  count_renewal(link, left, now);
  // A stamp that waited out a pause of ours gives a short lease, which may not last until the next renewal.
  if (link.renew_again || left < link.term - link.term / kRenewalsInTerm) renew(link, now);
  return true;
}

void NodeLinks::count_renewal(NodeLink& link, Duration left, Instant now) {
  const NodeLink::Question question = std::exchange(link.question, {}).value_or(NodeLink::Question{});
  changed_ = changed_ || !lease_.held();
  lease_.extend(question.sent + left - settings_.drift_over(left), now);
  if (unvouched_ == 0) return;
  // Only a renewal asked for after the welcome counts. An earlier one may be from before a pause that
  // stopped this host's clock, and that pause may be why the node has no lease.
  for (auto& [node, waiting] : links_) {
    if (waiting.state != State::kUnvouched || waiting.welcomed > question.order) continue;
    network_.note("host_link_vouched_for");
    make_ready(waiting, now);
  }
}

void NodeLinks::seek_vouchers(Instant now) {
  // A link that has yet to answer its last question may lead to a node that has stopped, so it is asked again
  // but not counted on.
  size_t asked = 0;
  for (auto& [node, link] : links_) {
    if (!link.ready()) continue;
    if (!link.question) ++asked;
    renew(link, now);
    if (asked == kVouchers) return;
  }
}

void NodeLinks::on_write_sent(NodeLink& link, Instant now) {
  if (++link.writes == kWritesBetweenRenewals) renew(link, now);
}

Instant NodeLinks::tend(NodeLink& link, Instant now) {
  if (link.question && now >= link.question->sent + settings_.link_timeout) {
    network_.note("host_link_timed_out");
    fail(link, now);
  }
  if (link.state == State::kDown && now >= link.due) dial(link, now);
  if (link.ready() && now >= link.due) {
    renew(link, now);
    plan_renewal(link, now);
  }
  const Instant due = link.state == State::kDown || link.ready() ? link.due : kNever;
  return link.question ? std::min(due, link.question->sent + settings_.link_timeout) : due;
}

Instant NodeLinks::on_turn(Instant now) {
  if (!lease_.held() && !lease_.wanted()) return kNever;
  if (std::exchange(vouchers_wanted_, false)) seek_vouchers(now);
  if (now < wake_) return wake_;
  Instant wake = kNever;
  for (auto& [node, link] : links_) wake = std::min(wake, tend(link, now));
  return wake_ = wake;
}

bool NodeLinks::all_tried() const {
  return std::ranges::none_of(links_, [&](const auto& entry) {
    const NodeLink& link = entry.second;
    return link.opening() || (link.failures == 0 && !lease_.held());
  });
}

}  // namespace pagepool
