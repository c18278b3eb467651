#include "world/wire.h"

#include "base/check.h"
#include "world/actor.h"

namespace pagepool::sim {

void flip_bit(MutableBytes bytes, Random& random) { random.pick(bytes) ^= std::byte{1} << random.below(8); }

Computer& Wire::add_computer(const std::string& name, uint32_t gain_permille) {
  const Clock clock(world_.random().spread(1s, 1000h), gain_permille);
  const Port port(options_.port);
  return computers_.try_emplace(name, Computer{.name = name, .clock = clock, .in = port, .out = port})
      .first->second;
}

void Wire::listen(Actor& actor, uint16_t port) { listeners_[{&actor.computer(), port}] = &actor; }

Socket& Wire::dial(Actor& from, const Address& address) {
  const auto target = computers_.find(address.hostname);
  POOL_CHECK(target != computers_.end(), "{} dials the unknown address '{}'", from.name(), address.hostname);
  Socket& near = sockets_.emplace_back(
      Socket{.id = LinkId{sockets_.size() + 1}, .known = true, .computer = &from.computer(), .owner = &from});
  Socket& far = sockets_.emplace_back(Socket{
      .id = LinkId{sockets_.size() + 1}, .port = address.port, .computer = &target->second, .peer = &near});
  near.peer = &far;
  send(near, {Parcel::Kind::kDial});
  return near;
}

void Wire::send(Socket& from, Parcel parcel) {
  if (from.ended) return;
  from.unread += parcel.bytes.size();
  if (parcel.kind == Parcel::Kind::kFrame && !from.proved) {
    from.unproved.push_back(std::move(parcel));
    return;
  }
  if (world_.now() < from.garbles_until && !parcel.bytes.empty() && world_.random().percent(40)) {
    world_.trace("== a bit flips in a frame on link {}", raw(from.peer->id));
    flip_bit(parcel.bytes, world_.random());
  }
  const size_t bytes = parcel.bytes.size();
  parcel.number = ++parcels_;
  const bool crosses =
      bytes > 0 || from.computer->out.counts_packets() || from.peer->computer->in.counts_packets();
  parcel.due = crosses ? kEndOfTime : world_.now() + delay(from);
  from.in_flight.push_back(std::move(parcel));
  if (crosses) leave_port(from, parcels_, bytes);
  travel(from);
}

void Wire::leave_port(Socket& from, uint64_t number, size_t bytes) {
  if (const auto left = from.computer->out.cross(world_.now(), bytes))
    return world_.at(*left + delay(from), [=, this, &from] { enter_port(from, number, bytes); });
  world_.count("sim_port_overflowed");
  world_.after(retransmission(), [=, this, &from] { leave_port(from, number, bytes); });
}

// The parcels behind a dropped one cross all the same, and then wait for it, as they do in TCP.
void Wire::enter_port(Socket& from, uint64_t number, size_t bytes) {
  const auto parcel = std::ranges::find(from.in_flight, number, &Parcel::number);
  if (parcel == from.in_flight.end()) return;
  if (const auto entered = from.peer->computer->in.cross(world_.now(), bytes)) {
    parcel->due = *entered;
    return travel(from);
  }
  world_.count("sim_port_overflowed");
  world_.after(retransmission(), [=, this, &from] { leave_port(from, number, bytes); });
}

void Wire::finish_handshake(Socket& socket) {
  socket.proved = true;
  if (socket.port != 0) return;
  send(socket, {Parcel::Kind::kProof});
  socket.unread = 0;
  for (Parcel& parcel : std::exchange(socket.unproved, {})) send(socket, std::move(parcel));
}

void Wire::close(Socket& socket) {
  socket.open = false;
  socket.arrived.clear();
  socket.unproved.clear();
  if (world_.now() >= socket.computer->off_until) end(socket);
}

void Wire::end(Socket& from) {
  send(from, {Parcel::Kind::kEnd});
  from.ended = true;
}

void Wire::cut(const Computer& from, const Computer& to, Time until) {
  Time& end = cuts_[{&from, &to}];
  end = std::max(end, until);
  last_cut_ends_ = std::max(last_cut_ends_, until);
}

void Wire::reset(Socket& socket) {
  for (Socket* from : {&socket, socket.peer}) {
    if (from->ended) continue;
    lose_suffix(*from);
    end(*from);
    if (world_.random().percent(30)) from->in_flight.back().due += world_.random().spread(1ms, 300ms);
  }
}

void Wire::lose_suffix(Socket& from) {
  if (from.ended) return;
  from.in_flight.resize(world_.random().below(from.in_flight.size() + 1));
}

Duration Wire::delay(const Socket& from) {
  Duration total = options_.latency + world_.random().up_to(options_.latency);
  for (const Computer* computer : {from.computer, from.peer->computer}) {
    if (world_.now() < computer->slow_until) total += world_.random().up_to(computer->slowness);
  }
  return total;
}

Time Wire::blocked_until(const Socket& from) const {
  const Computer* to = from.peer->computer;
  if (world_.now() >= last_cut_ends_) return to->off_until;
  const auto cut = cuts_.find(std::pair<const Computer*, const Computer*>{from.computer, to});
  return cut == cuts_.end() ? to->off_until : std::max(cut->second, to->off_until);
}

void Wire::travel(Socket& from) {
  if (from.travelling || from.in_flight.empty() || from.in_flight.front().due == kEndOfTime) return;
  from.travelling = true;
  world_.at(from.in_flight.front().due, [this, &from] { arrive(from); });
}

void Wire::arrive(Socket& from) {
  from.travelling = false;
  const Time blocked = blocked_until(from);
  if (from.in_flight.empty() || blocked == kEndOfTime) return;
  if (blocked > world_.now()) from.in_flight.front().due = blocked + retransmission();
  Socket& to = *from.peer;
  while (!from.in_flight.empty() && from.in_flight.front().due <= world_.now()) take(to, from.in_flight);
  travel(from);
  if (!to.arrived.empty()) to.owner->on_readable(to);
}

void Wire::take(Socket& to, std::list<Parcel>& source) {
  if (source.front().kind == Parcel::Kind::kDial) {
    const auto listener = listeners_.find(std::pair<const Computer*, uint16_t>{to.computer, to.port});
    if (listener != listeners_.end() && listener->second->alive()) listener->second->adopt(to);
  }
  if (to.open && to.owner != nullptr) {
    to.arrived.splice(to.arrived.end(), source, source.begin());
    return;
  }
  source.pop_front();
  to.open = false;
  end(to);
}

}  // namespace pagepool::sim
