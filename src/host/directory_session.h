#pragma once

#include <optional>
#include <string>

#include "host/lease.h"
#include "host/node_links.h"
#include "host/outcomes.h"
#include "host/wait_histogram.h"
#include "protocol/directory_messages.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool {

/// Finds the directory's leader, enrols with it, and keeps in touch.
class DirectorySession {
 public:
  DirectorySession(Network& network, const Settings& settings, const HostProfile& profile, const Lease& lease,
                   WaitHistogram& waits, NodeLinks& nodes)
      : network_(network),
        settings_(settings),
        profile_(profile),
        lease_(lease),
        waits_(waits),
        nodes_(nodes) {}

  [[nodiscard]] LinkId id() const { return link_; }
  /// The link once the leader has answered on it, and otherwise none.
  [[nodiscard]] LinkId enrolled_link() const { return enrolled_ ? link_ : kNoLink; }
  [[nodiscard]] HostId host() const { return host_; }
  [[nodiscard]] HostId first() const { return first_; }
  [[nodiscard]] LifeId life() const { return seen_.life; }
  /// Why the directory will have nothing more to do with this host, if that is so.
  [[nodiscard]] const std::optional<std::string>& disowned() const { return disowned_; }

  /// Sends `call` under a new tag, unless it has one. Needs an enrolled link.
  void send(RegionCall& call);

  [[nodiscard]] bool on_enrolled(const Enrolled& enrolled, Instant now);
  /// The directory has named nodes or regions as they were at `position`.
  void on_told(Position position);
  /// It dials no directory again.
  void on_disowned(const Disowned& disowned);
  void on_echo() { answer_due_ = kNever; }
  /// Closes the link and moves on to the next directory. True if that ends a round in which none
  /// answered and one refused the key.
  bool fail(CloseReason reason, Instant now);
  void close();
  [[nodiscard]] Instant on_turn(Instant now);

 private:
  void plan_presence(Instant now);
  [[nodiscard]] MachineId machine() const;

  Network& network_;
  const Settings& settings_;
  const HostProfile& profile_;
  const Lease& lease_;
  WaitHistogram& waits_;
  NodeLinks& nodes_;
  HostId host_{};
  HostId first_{};
  Bookmark seen_;
  std::optional<std::string> disowned_;
  LinkId link_{};
  bool enrolled_ = false;
  bool denied_ = false;
  size_t next_ = 0;  ///< Indexes the directory that is dialled, or will be.
  size_t failures_ = 0;
  uint64_t last_tag_ = 0;
  Instant due_ = Instant::min();  ///< When to dial, or to send Presence.
  Instant answer_due_ = kNever;
};

}  // namespace pagepool
