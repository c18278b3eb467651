#pragma once

#include <deque>
#include <map>

#include "directory/ledger/writer.h"
#include "protocol/levels.h"
#include "protocol/machine.h"

namespace pagepool::directory {

/// Who is at the other end of a link.
struct Peer {
  Role role{};
  uint64_t arrival = 0;  ///< Rises with each link accepted.
  NodeId node{};
  HostId host{};
  Levels levels;
  LinkId carrier{};  ///< For a guest: its agent's link, which carries this one.
  HostId agent{};
  std::vector<uint32_t> layouts;  ///< For an agent: the last few regions whose layouts it was sent.
};

/// The leader's links. Everything that is sent or closed here waits until the changes that were recorded
/// before it are committed, so nobody can hear of a change that may yet be lost.
class Outbox final : public Network {
 public:
  Outbox(Network& network, const LedgerWriter& log) : Network(network.pool()), network_(network), log_(log) {}

  void on_accept(LinkId link, Role role) { peers_[link] = {role, ++arrivals_}; }
  void on_close(LinkId link) { peers_.erase(link); }
  /// Null once the link is closed, or about to be.
  [[nodiscard]] Peer* peer(LinkId link);
  [[nodiscard]] uint64_t arrivals() const { return arrivals_; }

  /// Passes on whatever no longer has to wait.
  void release();
  /// Ends the term: closes every link, and drops what is held.
  void close_all();
  [[nodiscard]] size_t held_bytes() const { return held_bytes_; }

  [[nodiscard]] LinkId dial(const Address& address) override;
  void close(LinkId link) override;
  [[nodiscard]] size_t backlog(LinkId link) const override { return network_.backlog(link); }
  [[nodiscard]] ClockId clock_id(Instant now) override { return network_.clock_id(now); }
  void note(std::string_view event) override { network_.note(event); }
  void log(std::string_view line) override { network_.log(line); }
  [[nodiscard]] MutableBytes append(LinkId link, size_t size) override;

 private:
  struct Held {
    uint64_t ticket = 0;
    LinkId link{};
    std::vector<std::byte> frame;  ///< Empty to close the link.
  };

  Network& network_;
  const LedgerWriter& log_;
  std::map<LinkId, Peer> peers_;
  uint64_t arrivals_ = 0;
  std::deque<Held> held_;
  size_t held_bytes_ = 0;
};

}  // namespace pagepool::directory
