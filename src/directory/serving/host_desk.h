#pragma once

#include "directory/serving/cache_permits.h"
#include "directory/serving/wait_series.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// Enrols hosts, keeps track of their presence, and retires them.
class HostDesk {
 public:
  struct Attendance {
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
  /// Retires the hosts that neither this leader nor any node has heard for too long.
  void run();
  /// Retires `host` unless it is retired already. True once no write of it can land, and it reads no cache.
  [[nodiscard]] bool fence(HostId host);

  [[nodiscard]] const Attendance& attendance(HostId host) const { return attendance_.at(host); }
  [[nodiscard]] const WaitSeries& waits() const { return waits_; }

 private:
  [[nodiscard]] Instant last_in_touch(HostId host) const;
  void retire(HostId host);
  void hang_up(Attendance& attendance);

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
