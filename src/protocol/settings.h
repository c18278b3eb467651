#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// The pool's timeouts and sizes. The TOML file's [settings] table overrides them by name.
struct Settings {
  /// How long a silent client keeps its lease. It renews five times in that span.
  Duration host_lease = 5s;
  /// How long a client may be out of touch with a working directory, and with its shards, before it is
  /// retired.
  Duration host_retirement = 10min;
  /// How long a connection may take to open, or leave a renewal unanswered, before it is redialled.
  Duration link_timeout = 1500ms;
  /// How long a primary may read alone on one grant from its backup. Zero confirms every read with the
  /// backup.
  Duration read_lease = 25ms;
  /// How long a holder has to acknowledge a revocation before it is barred.
  Duration revoke_deadline = 50ms;
  /// The interval between a shard's messages to each partner and to the directory.
  Duration heartbeat = 50ms;
  /// How long a shard may be silent before it is suspected, and a whole server before it may be evicted.
  Duration silence = 200ms;
  /// How long the pool waits for a server that fell silent to come back, before it copies its pages
  /// elsewhere.
  Duration return_wait = 3s;
  /// How long the directory's leader may commit nothing before a standby takes over.
  Duration takeover = 600ms;
  /// How long a move may keep pages frozen while its target confirms none, until it gives up.
  Duration copy_timeout = 2s;
  /// How long an accepted connection has to prove its key.
  Duration handshake_timeout = 10s;
  /// How long the rebalancer waits after a server joins or leaves. A load must stay uneven for twice as long.
  Duration rebalance_delay = 5s;
  /// How long the rebalancer leaves pages alone that were moved by hand or for their load.
  Duration pin_time = 10min;
  /// How long a busy shard keeps polling for the next request before it sleeps. Zero always sleeps.
  Duration busy_poll = 400us;
  /// The share of its memory that a server takes at the start and keeps, even while it holds no pages.
  /// Pages that arrive then wait for no first touch, which can stall a virtual core for 4 ms. It is off
  /// because a server already keeps its likely share. Raise it for one that has its machine alone and will
  /// grow quickly. See journal/drain-tail.md.
  uint32_t resident_percent = 0;
  /// The most by which the rates of two clocks may differ.
  uint32_t clock_drift_percent = 10;
  /// The most pages that one intent moves, and that one revocation covers.
  uint32_t move_range_pages = 1U << 18U;
  /// The most pages that a move publishes at a time. A shard has up to twice as many frozen.
  uint32_t move_slice_pages = 1024;
  /// The least that the directory logs between two snapshots.
  uint32_t snapshot_log_bytes = 128U << 10U;
  /// The operator's word that repairs and new regions may put both copies of a page in one zone, if no other
  /// has room. Writes then go on when one of two zones fails. It is off because the loss of the zone that is
  /// left would lose them. See journal/only-an-operator-joins-zones.md.
  bool allow_one_zone = false;
  /// The operator's word that no hypervisor hides under a process of the pool. Reads on bare metal then use
  /// read leases, and save their hop through the backup. It is off because no process can check it, and a
  /// wrong word lets old pages be read. See journal/bugs/hidden-hypervisor.md.
  bool bare_metal = false;
  /// Whether a server in a virtual machine must be given its zone, since it cannot tell which others share
  /// its host. It is off in a pool that an earlier release made. See journal/zones-of-virtual-machines.md.
  bool require_zones = true;

  /// How long the pool waits where every sign of a failure agrees, and its servers have long been punctual.
  [[nodiscard]] Duration brief_silence() const { return std::max(silence - 100ms, 2 * heartbeat); }
  /// How long the pool waits where the signs of a failure are unclear, and the unit of its slower timers.
  /// The extra time lets TCP send a lost packet again, which takes it 200 ms or more.
  [[nodiscard]] Duration grace() const { return silence + 350ms; }
  /// The most that another clock can gain or lose on ours in `span`.
  [[nodiscard]] Duration drift_over(Duration span) const { return span / 100 * clock_drift_percent; }
};

}  // namespace pagepool
