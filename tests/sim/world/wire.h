#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <vector>

#include "protocol/machine.h"
#include "world/computer.h"

namespace pagepool::sim {

class Actor;

inline constexpr PoolId kPool{7};

void flip_bit(MutableBytes bytes, Random& random);

/// What travels along a link. The first three are the handshake in which both ends prove the key.
struct Parcel {
  enum class Kind : uint8_t { kDial, kChallenge, kProof, kFrame, kEnd };

  Kind kind = Kind::kFrame;
  std::vector<std::byte> bytes;
  Time due{};  ///< The end of time, until it has a place in the queue of the receiver's port.
  uint64_t number = 0;
};

/// One end of a connection.
struct Socket {
  LinkId id{};
  uint16_t port = 0;  ///< Only at the end that was dialled.
  bool open = true;
  bool known = false;   ///< The owner's machine has been given the id.
  bool proved = false;  ///< Frames may leave.
  bool ended = false;   ///< Nothing more will be sent from here.
  bool travelling = false;
  bool listed = false;  ///< It is among the owner's readable sockets.
  Computer* computer = nullptr;
  Actor* owner = nullptr;
  Socket* peer = nullptr;
  size_t unread = 0;  ///< Bytes sent from here that the peer has not read.
  Time deaf_until{};
  Time garbles_until{};  ///< Until then, some frames sent from here have a bit flipped.
  std::list<Parcel> unproved;
  std::list<Parcel> in_flight;
  std::list<Parcel> arrived;
};

/// Sees what machines send and are given. A frame sent is seen when the call that sent it has returned.
class Observer {
 public:
  Observer() = default;
  virtual ~Observer() = default;
  Observer(const Observer&) = delete;
  Observer& operator=(const Observer&) = delete;

  virtual void on_sent(Socket& /*from*/, const Frame& /*frame*/) {}
  /// Just before the machine is given the frame.
  virtual void on_delivered(Socket& /*to*/, const Frame& /*frame*/) {}
  /// After each call into a machine.
  virtual void on_step(Actor& /*actor*/) {}
};

struct WireOptions {
  Duration latency = 50us;         ///< One way takes from this to twice this.
  uint32_t batching_percent = 20;  ///< How often a machine is slow to wake, so that events come in groups.
  size_t socket_buffer = size_t{256} << 10U;
  PortOptions port;  ///< Of each computer, in each direction.
};

/// The network: streams that deliver in order or not at all, as TCP does.
class Wire {
 public:
  Wire(World& world, WireOptions options) : world_(world), options_(options) {}

  World& world() { return world_; }
  [[nodiscard]] const WireOptions& options() const { return options_; }
  void watch(Observer& observer) { observers_.push_back(&observer); }
  void unwatch(Observer& observer) { std::erase(observers_, &observer); }
  [[nodiscard]] const std::vector<Observer*>& observers() const { return observers_; }

  /// The name of the computer is its address. Its clock gains `gain_permille` on true time.
  Computer& add_computer(const std::string& name, uint32_t gain_permille);
  void listen(Actor& actor, uint16_t port);

  Socket& dial(Actor& from, const Address& address);
  Socket& socket(LinkId link) { return sockets_.at(raw(link) - 1); }
  void send(Socket& from, Parcel parcel);
  /// Sends the proof, if this end dialled, and the frames that waited for it.
  void finish_handshake(Socket& socket);
  /// What is in flight still arrives, and then the peer learns of it.
  void close(Socket& socket);

  /// Holds back everything from one computer to another. It arrives afterwards, as retransmissions do.
  void cut(const Computer& from, const Computer& to, Time until);
  /// Breaks a link. Each direction loses a suffix, and each end finds out in its own time.
  void reset(Socket& socket);
  void lose_suffix(Socket& from);

 private:
  void travel(Socket& from);
  void arrive(Socket& from);
  void take(Socket& to, std::list<Parcel>& source);
  void end(Socket& from);
  /// These two go on whether or not the process that sent the parcel runs.
  void leave_port(Socket& from, uint64_t number, size_t bytes);
  void enter_port(Socket& from, uint64_t number, size_t bytes);
  /// How long it takes until a lost packet is sent again.
  [[nodiscard]] Duration retransmission() { return world_.random().spread(100us, 200ms); }
  [[nodiscard]] Duration delay(const Socket& from);
  [[nodiscard]] Time blocked_until(const Socket& from) const;

  World& world_;
  WireOptions options_;
  std::vector<Observer*> observers_;
  std::map<std::string, Computer, std::less<>> computers_;
  std::deque<Socket> sockets_;
  absl::flat_hash_map<std::pair<const Computer*, uint16_t>, Actor*> listeners_;
  absl::flat_hash_map<std::pair<const Computer*, const Computer*>, Time> cuts_;
  Time last_cut_ends_{};
  uint64_t parcels_ = 0;
};

}  // namespace pagepool::sim
