#pragma once

#include <optional>
#include <string>

#include "client_core/common/lease.h"
#include "client_core/common/rising_numbers.h"
#include "client_core/links/shard_links.h"
#include "client_core/outcomes.h"
#include "protocol/directory_messages.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool {

/// Finds the directory's leader, enrols with it, and keeps in touch.
class DirectorySession {
 public:
  DirectorySession(Network& network, const Settings& settings, const ClientProfile& profile,
                   const Lease& lease, ConnectionUser& user, ShardLinks& shards)
      : network_(network),
        settings_(settings),
        profile_(profile),
        lease_(lease),
        user_(user),
        shards_(shards) {}

  [[nodiscard]] LinkId id() const { return link_; }
  /// The link once the leader has answered on it, and otherwise none.
  [[nodiscard]] LinkId enrolled_link() const { return enrolled_ ? link_ : kNoLink; }
  /// The directory that has answered on that link, and with no such link, all.
  [[nodiscard]] std::span<const Address> possible_leaders() const;
  [[nodiscard]] ClientId client() const { return client_; }
  [[nodiscard]] ClientId first() const { return first_; }
  [[nodiscard]] LifeId life() const { return seen_.life; }
  /// The pool's, as far as this client has heard.
  [[nodiscard]] uint32_t format_level() const { return format_level_; }
  void on_format_level(uint32_t level) { format_level_ = level; }
  /// Why the directory will have nothing more to do with this client, if that is so.
  [[nodiscard]] const std::optional<std::string>& disowned() const { return disowned_; }

  /// Sends `call` under a new tag, unless it has one. Needs an enrolled link.
  void send(RegionCall& call);

  [[nodiscard]] bool on_enrolled(const Enrolled& enrolled, Instant now);
  /// What it has been told of its id and of the pool's history.
  [[nodiscard]] Enrolled enrolment() const {
    return {.client = client_, .at = seen_, .first = first_, .ticket = shards_.ticket()};
  }
  /// Takes over the enrolment() of an earlier process with this nonce.
  void resume(const Enrolled& enrolled);
  /// The directory has named shards or regions as they were at `position`.
  void on_told(Position position);
  /// A directory that lacks this part of the history must disown this client too.
  void on_seen_by_others(Bookmark seen);
  /// The client has dropped the shards that were evicted by `index`.
  void on_members(uint64_t index) { followed_ = index; }
  [[nodiscard]] uint64_t followed() const { return followed_; }
  /// A later process may take over this id, and know of evictions only up to `index`.
  void set_remembered(uint64_t index) { remembered_ = index; }
  /// It dials no directory again.
  void on_disowned(const Disowned& disowned);
  void on_echo(Instant stamp, Instant now);
  /// A time that the leader's clock has surely reached, or zero if it has told none.
  [[nodiscard]] Instant leaders_time(Instant now) const;
  [[nodiscard]] LeadersWord::Stamp stamp() const { return {seen_.position.term, stamp_}; }
  /// A leader answers that only once it has shown that it still leads.
  void enrol_again(Instant now);
  /// Closes the link and moves on to the next directory. True if that ends a round in which none
  /// answered and one refused the key.
  bool fail(CloseReason reason, Instant now);
  void close();
  [[nodiscard]] Instant on_turn(Instant now);

 private:
  void plan_presence(Instant now);

  Network& network_;
  const Settings& settings_;
  const ClientProfile& profile_;
  const Lease& lease_;
  ConnectionUser& user_;
  ShardLinks& shards_;
  ClientId client_{};
  ClientId first_{};
  Bookmark seen_;
  Bookmark seen_by_others_;
  uint32_t format_level_ = 0;
  std::optional<std::string> disowned_;
  LinkId link_{};
  bool enrolled_ = false;
  bool denied_ = false;
  size_t next_ = 0;  ///< Indexes the directory that is dialled, or will be.
  size_t failures_ = 0;
  RisingNumbers tags_{profile_.wall_clock};
  uint64_t followed_ = 0;
  uint64_t remembered_ = UINT64_MAX;
  Instant due_ = Instant::min();  ///< When to dial, or to send Presence.
  Instant answer_due_ = kNever;
  Instant stamp_{};       ///< The latest reading of its clock that the leader has sent.
  Instant stamp_read_{};  ///< When we read that, on our clock.
};

}  // namespace pagepool
