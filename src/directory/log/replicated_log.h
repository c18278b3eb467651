#pragma once

#include <random>

#include "directory/directory.h"
#include "directory/log/reader.h"
#include "directory/log/seekers.h"
#include "directory/log/writer.h"

namespace pagepool {

/// The table and its log in etcd. Decides when this process reads the log, and when it writes it.
class ReplicatedLog {
 public:
  ReplicatedLog(Network& network, Store& store, const Settings& settings, std::string name, uint64_t seed,
                const Handshakes& handshakes, Levels levels);

  void on_answer(const StoreAnswer& answer, Instant now);
  [[nodiscard]] Seekers& seekers() { return seekers_; }
  /// Sends the next request, if it is time.
  Instant on_turn(Instant now);

  /// A commit of this process's term has succeeded, and none has failed.
  [[nodiscard]] bool leads() const { return writer_ && writer_->committed() > 0; }
  [[nodiscard]] LogWriter& writer();
  [[nodiscard]] const Table& table() const { return table_; }
  /// The table holds only committed changes.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool is_current(Instant now) const;
  [[nodiscard]] const std::string& leader_name() const { return leader_name_; }
  /// This term goes on from a leader whose history was vouched for, and that this process saw at work too
  /// lately for etcd to have been put back since.
  [[nodiscard]] bool began_vouched() const { return began_vouched_; }
  [[nodiscard]] const DirectoryCounters& counters() const { return counters_; }

  void set_keys(OwnKeys keys) { own_keys_ = std::move(keys); }
  /// From now on it only follows, once any term that it has is over.
  void stand_aside() { ambitious_ = false; }
  /// A server with `levels` has dialled this directory, which does not lead.
  void on_server_call(Levels levels, Instant now);
  void halt(std::string reason);
  [[nodiscard]] const std::optional<std::string>& halted() const { return halted_; }

 private:
  void on_read(const StoreAnswer& answer, Instant now);
  void on_commit(const StoreAnswer& answer, Instant now);
  void consider_takeover(Instant now);
  [[nodiscard]] bool waits_for_outdated_programs(Instant now);
  [[nodiscard]] bool has_withdrawn_key();
  void step_down(std::string_view reason, Instant now);
  [[nodiscard]] Instant write(Instant now);
  [[nodiscard]] StoreRequestId next_request();

  Network& network_;
  Store& store_;
  const Settings& settings_;
  const Handshakes& handshakes_;
  Levels levels_;
  std::string name_;
  std::mt19937_64 terms_;
  StoreKeys keys_;
  OwnKeys own_keys_;
  Table table_;
  LogReader reader_;
  Seekers seekers_{settings_};
  std::optional<LogWriter> writer_;  ///< From the attempt to take over until the term ends.

  uint64_t requests_ = 0;
  bool awaiting_ = false;  ///< The last request is not answered.
  bool heeding_ = false;   ///< It was made in the present role.
  Instant next_request_{};
  Instant commit_begun_{};
  Instant asked_{};

  Position known_;        ///< The latest that this process has seen committed.
  Instant changed_at_{};  ///< When a read last brought changes.
  uint64_t own_term_ = 0;
  std::string leader_name_;
  std::optional<std::string> watched_head_;
  Instant watched_since_{};
  std::optional<Instant> caught_up_;
  Instant leader_seen_ = Instant::min();  ///< When this process last saw a commit as it was made.
  bool began_vouched_ = false;
  bool ambitious_ = true;
  Instant outdated_seen_ =
      Instant::min();  ///< The last sign that the pool runs, should its level be too old.
  bool told_of_outdated_ = false;
  bool told_of_keys_ = false;
  std::optional<std::string> halted_;
  DirectoryCounters counters_;
};

/// What a directory says as it halts because `reporter` has seen more of the history than etcd holds.
[[nodiscard]] std::string describe_lost_history(std::string_view reporter, Position seen, Position stored);

}  // namespace pagepool
