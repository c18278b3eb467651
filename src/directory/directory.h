#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "directory/log/key_history.h"
#include "directory/store.h"
#include "directory/survey.h"
#include "protocol/levels.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool {

namespace directory {
class Leader;
class Tunnels;
}  // namespace directory
class ReplicatedLog;
class Table;

/// For a network on which every process is this program.
inline const Handshakes kOneProgram;

/// Counts since this process started.
struct DirectoryCounters {
  uint64_t terms = 0;  ///< Times that it has become the leader.
  uint64_t commits = 0;
  uint64_t committed_bytes = 0;
  uint64_t snapshots = 0;
  uint64_t messages = 0;  ///< Received while leading.
};

/// One directory process: a warm standby that follows the log in etcd, and leads when nobody else does.
/// It only accepts links. Call on_turn after on_store, as after any other event.
class Directory final : public Machine {
 public:
  /// `name` is shown to operators. `seed` must be random, and differ at each start: terms are drawn from it.
  /// `handshakes` are those of `network`, and `levels` this program's.
  Directory(Network& network, Store& store, const Settings& settings, std::string name, uint64_t seed,
            const Handshakes& handshakes = kOneProgram, Levels levels = kLevels);
  ~Directory() override;

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;
  void on_store(const StoreAnswer& answer, Instant now);
  /// Without one, it does not know the `directories` command.
  void set_survey(Survey survey) { survey_ = std::move(survey); }
  /// It does not lead while one of these is withdrawn.
  void set_keys(OwnKeys keys);

  [[nodiscard]] bool leads() const;
  /// Whether it has committed, or caught up with the log, within the last `takeover`.
  [[nodiscard]] bool is_current(Instant now) const;
  /// Why it has stopped for good, if it has. The process should print that and exit.
  [[nodiscard]] const std::optional<std::string>& halted() const;
  [[nodiscard]] DirectoryCounters counters() const;
  /// The reply to the `status` command, with that to `top` in it. It does not wait for a commit, so it is
  /// only for display. A standby gives only "leader" and "leads".
  [[nodiscard]] std::string status() const;

  /// A standby's table is committed. A leader's is ahead of what is, unless is_settled().
  [[nodiscard]] const Table& table() const;
  [[nodiscard]] bool is_settled() const;

  /// Starts no more moves, and never takes over. Once the moves in flight are done, a leader hands over.
  void begin_stop();
  /// The process may exit without delaying anything.
  [[nodiscard]] bool stopped() const;

 private:
  void follow_role(Instant now);

  Network& network_;
  const Handshakes& handshakes_;
  Settings settings_;
  Survey survey_;
  std::unique_ptr<ReplicatedLog> log_;
  std::unique_ptr<directory::Tunnels> tunnels_;  ///< The leader's network.
  std::unique_ptr<directory::Leader> leader_;    ///< Only while leading.
  std::set<LinkId> seeker_links_;  ///< A standby closes them once they have said whose they are.
  uint64_t messages_ = 0;
  bool stopping_ = false;
};

}  // namespace pagepool
