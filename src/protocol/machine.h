// The seam between protocol logic and the world. The runtime and the simulator both implement Network.
#pragma once

#include <array>
#include <string_view>

#include "base/time.h"
#include "protocol/clock_id.h"
#include "protocol/cpu_shares.h"
#include "protocol/frame.h"
#include "protocol/ids.h"
#include "protocol/lulls.h"
#include "protocol/packs.h"

namespace pagepool {

/// One connection: ordered and reliable until it closes. Ids are never reused.
enum class LinkId : uint64_t {};
inline constexpr LinkId kNoLink{};

/// Which key the dialling end of a link has proved.
enum class Role : uint8_t { kClient, kOperator, kServer };
inline constexpr std::array kRoles{Role::kClient, Role::kOperator, Role::kServer};

enum class CloseReason : uint8_t {
  kBroken,       ///< Refused, reset, ended, garbled, or dropped because the peer stopped reading.
  kDenied,       ///< The two ends disagree on the key, the pool or the protocol version.
  kUnreachable,  ///< A dial found no way to the peer, so that says nothing of the peer itself.
};

/// A state machine's effects. No call blocks, and none calls back into the machine.
class Network {
 public:
  explicit Network(PoolId pool) : pool_(pool) {}
  virtual ~Network() = default;
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  /// The link takes messages at once, and sends them when both ends have proved the key.
  /// A failure arrives as on_close. There is no timeout.
  [[nodiscard]] virtual LinkId dial(const Address& address) = 0;
  /// The same, for a bulk link, whose traffic the caller paces and bounds, so that the system need not.
  [[nodiscard]] virtual LinkId dial_paced(const Address& address) { return dial(address); }
  /// Sends what it can without waiting, then closes. No event follows for this link.
  virtual void close(LinkId link) = 0;
  /// Bytes queued on `link` that the system has not yet taken.
  [[nodiscard]] virtual size_t backlog(LinkId link) const = 0;
  /// Makes `link` a bulk link: reading it is background work. Its peer paces it, as after dial_paced().
  virtual void mark_bulk(LinkId /*link*/) {}
  /// Of the turn that is under way.
  [[nodiscard]] virtual Leeway leeway() const { return Leeway::kLull; }
  /// Of the thread that runs the machine, if that is measured.
  [[nodiscard]] virtual CpuShares cpu_shares() const { return {}; }
  /// Which clock gave `now`. It changes if the process is restored from a checkpoint, so ask at each use.
  [[nodiscard]] virtual ClockId clock_id(Instant now) = 0;
  /// The date, as time since 1970. It may jump, so it is only for showing to people.
  [[nodiscard]] virtual Duration date(Instant now) const { return now.time_since_epoch(); }
  /// For each key of a role that this process accepts, a number that tells it from others and does not give
  /// it away. The one in use comes first.
  [[nodiscard]] virtual std::vector<uint64_t> key_prints(Role /*role*/) const { return {}; }
  /// A random number that nothing which this or any other process has said gives away.
  [[nodiscard]] virtual uint64_t draw_secret() = 0;
  /// Counts a rare branch. `event` is a string literal in snake_case.
  virtual void note(std::string_view event) = 0;
  /// Tells the operator something.
  virtual void log(std::string_view line) = 0;

  /// Queues `message` and returns room for its payload, to be filled before the next call on this object.
  /// What is sent on a closed link is discarded.
  template <typename Message>
  [[nodiscard]] MutableBytes start(LinkId link, const Message& message, size_t payload_size) {
    if (Pack* earlier = packs_.find(link)) send_pack(link, *earlier);
    return write_frame(pool_, message, payload_size, [&](size_t size) { return make_room(link, size); });
  }

  template <typename Message>
  void send(LinkId link, const Message& message, Bytes payload = {}) {
    copy_bytes(start(link, message, payload.size()), payload);
  }

  /// As send(), for a small message that may share a frame with the next ones. It keeps its place among all
  /// that is sent on the link. The machine must call send_packs() before its turn ends.
  template <Packable Message>
  void pack(LinkId link, const Message& message, Bytes payload = {}) {
    Pack& open = packs_.open(link);
    if (!open.takes(Message::kType)) send_pack(link, open);
    open.add(message, payload);
  }

  void send_packs() {
    packs_.close_all([&](LinkId link, Pack& open) { send_pack(link, open); });
  }

  /// `size` more bytes at the end of the link's queue, for one whole frame.
  [[nodiscard]] virtual MutableBytes append(LinkId link, size_t size) = 0;
  [[nodiscard]] PoolId pool() const { return pool_; }
  [[nodiscard]] uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  [[nodiscard]] MutableBytes make_room(LinkId link, size_t size) {
    bytes_sent_ += size;
    return append(link, size);
  }
  void send_pack(LinkId link, Pack& open) {
    if (!open.empty()) open.move_into(make_room(link, open.frame_size()), pool_);
  }

  PoolId pool_;
  Packs<LinkId> packs_;
  uint64_t bytes_sent_ = 0;
};

/// Protocol logic with no socket, thread or clock inside. One thread at a time calls it.
/// `now` never falls, and was read after the event that it comes with had arrived.
class Machine {
 public:
  Machine() = default;
  virtual ~Machine() = default;
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  /// Someone has dialled this machine and proved the key of `role`.
  virtual void on_accept(LinkId link, Role role, Instant now) = 0;
  virtual void on_frame(LinkId link, const Frame& frame, Instant now) = 0;
  /// These frames came together and are next, so that what they need can be brought into the cache. Only a
  /// hint: it must change nothing.
  virtual void prefetch(std::span<const Frame> /*frames*/) const {}
  virtual void on_close(LinkId link, CloseReason reason, Instant now) = 0;
  /// Runs at the start, after each group of events, and at the time that it last returned, so it must be
  /// cheap when nothing is due. Returning `now` asks for another turn as soon as waiting events have been
  /// served.
  virtual Instant on_turn(Instant now) = 0;
  /// As of the end of its last turn.
  [[nodiscard]] virtual Background background() const { return {}; }
};

}  // namespace pagepool
