#include "directory/directory.h"

#include "directory/leader.h"
#include "directory/log/replicated_log.h"
#include "directory/serving/shard_service.h"
#include "directory/tunnels.h"

namespace pagepool {

Directory::Directory(Network& network, Store& store, const Settings& settings, std::string name,
                     uint64_t seed, const Handshakes& handshakes, Levels levels)
    : network_(network),
      handshakes_(handshakes),
      settings_(settings),
      log_(std::make_unique<ReplicatedLog>(network, store, settings_, std::move(name), seed, handshakes,
                                           levels)) {}

Directory::~Directory() = default;

void Directory::on_accept(LinkId link, Role role, Instant now) {
  if (!leader_ && role != Role::kOperator) {
    if (role == Role::kServer) log_->on_server_call(handshakes_.caller, now);
    seeker_links_.insert(link);
    return;
  }
  if (!leader_ || !leader_->on_accept(link, role, now - handshakes_.caller_waited, now))
    return network_.close(link);
  leader_->set_levels(link, handshakes_.caller);
}

void Directory::on_frame(LinkId link, const Frame& frame, Instant now) {
  if (seeker_links_.erase(link) > 0) {
    std::ignore = dispatch<Join>(frame, [&](const Join& join) {
      if (!directory::is_shut_out(table(), join)) log_->seekers().on_join(join, now);
    });
    std::ignore = dispatch<Enrol>(frame, [&](const Enrol& enrol) { log_->seekers().on_enrol(enrol, now); });
    return network_.close(link);
  }
  if (!leader_) return;
  ++messages_;
  if (!tunnels_->on_frame(*leader_, link, frame, now)) leader_->on_frame(link, frame, now);
}

void Directory::on_close(LinkId link, CloseReason /*reason*/, Instant now) {
  if (seeker_links_.erase(link) > 0 || !leader_) return;
  leader_->on_close(link, now);
  tunnels_->on_close(link);
}

Instant Directory::on_turn(Instant now) {
  if (leader_) tunnels_->report_ended(*leader_, now);
  const Instant leader_due = leader_ ? leader_->on_turn(now) : kNever;
  const Instant log_due = log_->on_turn(now);
  follow_role(now);
  return std::min(leader_due, log_due);
}

void Directory::on_store(const StoreAnswer& answer, Instant now) {
  log_->on_answer(answer, now);
  if (leader_ && log_->leads()) leader_->on_commit();
  follow_role(now);
}

void Directory::follow_role(Instant now) {
  if (leader_ && !log_->leads()) {
    log_->seekers().on_own_term_over(leader_->servers_missed(), now);
    leader_->close_links();
    leader_.reset();
  } else if (!leader_ && log_->leads()) {
    tunnels_ = std::make_unique<directory::Tunnels>(network_);
    leader_ = std::make_unique<directory::Leader>(*tunnels_, *log_, settings_, survey_, now);
    if (stopping_) leader_->begin_stop();
  }
}

void Directory::set_keys(OwnKeys keys) { log_->set_keys(std::move(keys)); }
bool Directory::leads() const { return leader_ != nullptr; }
bool Directory::is_current(Instant now) const { return log_->is_current(now); }
const std::optional<std::string>& Directory::halted() const { return log_->halted(); }
const Table& Directory::table() const { return log_->table(); }
bool Directory::is_settled() const { return log_->is_settled(); }

DirectoryCounters Directory::counters() const {
  DirectoryCounters counters = log_->counters();
  counters.messages = messages_;
  return counters;
}

std::string Directory::status() const {
  if (leader_) return leader_->status();
  return directory::to_text({{"ok", true}, {"leader", log_->leader_name()}, {"leads", false}});
}

void Directory::begin_stop() {
  stopping_ = true;
  log_->stand_aside();
  if (leader_) leader_->begin_stop();
}

bool Directory::stopped() const { return stopping_ && !leader_; }

}  // namespace pagepool
