#pragma once

#include "directory/serving/cache_permits.h"
#include "directory/serving/wait_series.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// Enrols hosts, keeps track of their presence, and retires them.
class HostDesk {
 public:
  /// Beyond this, the client that timed out first can no longer come back.
  static constexpr size_t kMostTimedOut = 4096;

  struct Attendance {
    uint64_t nonce = 0;
    LinkId link{};
    Instant heard{};
    Instant leased{};  ///< When a node last said that the host has a lease there.
    /// When one last said so while the host was not being heard here. Its guests, whom nodes do not list, had
    /// no way to be heard then either.
    Instant cut_off{};
    bool expired = false;
  };

  HostDesk(Term& term, CachePermits& caches);

  void on_enrol(LinkId link, const Enrol& enrol);
  void on_presence(HostId host, const Presence& presence);
  void on_report(const Report& report);
  void on_close(HostId host);
  void on_leave(HostId host);
  /// Retires for good the client that has or had this id, whether it is live or has timed out.
  void retire(HostId host);
  /// Retires the hosts that neither this leader nor any node has heard for too long. They may come back.
  void run();
  /// Retires `host` unless it is retired already. True once no write of it can land, and it reads no cache.
  [[nodiscard]] bool fence(HostId host);

  [[nodiscard]] const Attendance& attendance(HostId host) const { return attendance_.at(host); }
  [[nodiscard]] const WaitSeries& waits() const { return waits_; }

 private:
  [[nodiscard]] Instant last_in_touch(HostId host) const;
  void hang_up(Attendance& attendance);
  [[nodiscard]] HostId admit(LinkId link, const Enrol& enrol, const HostRecord* earlier);
  void time_out(HostId host);
  void forget_oldest_timed_out();
  void dismiss(HostId host);

  Term& term_;
  CachePermits& caches_;
  std::map<HostId, Attendance> attendance_;
  absl::btree_map<uint64_t, HostId> by_nonce_;
  /// For each fence under way, an index at or after the host's retirement.
  absl::btree_map<HostId, uint64_t> fences_;
  WaitSeries waits_;
  Trigger trigger_;
};

}  // namespace pagepool::directory
