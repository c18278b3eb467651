#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "world/actor.h"

namespace pagepool::sim {

/// Stands between an actor and its machine, and records all that goes in. A new machine that is played the
/// tape is then the old one as it was when the tape ended: an image of a running process.
class Tape final : public Machine {
 public:
  explicit Tape(Actor& actor) : actor_(actor) {}

  /// For a new machine, which insert() must be given next.
  [[nodiscard]] Network& new_network() { return network_.emplace(*this); }
  void insert(Machine& machine) { machine_ = &machine; }

  /// For any other input to the machine.
  void call(std::function<void(Instant now)> step, Instant now);
  [[nodiscard]] bool is_playing() const { return is_muted_; }

  void end();
  /// Replaces the machine by `remake`, and plays the tape to it. Call it on the actor's thread.
  void go_back(const std::function<void()>& remake, bool links_survive, bool clock_goes_back);

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;

 private:
  class TapedNetwork final : public Network {
   public:
    explicit TapedNetwork(Tape& tape) : Network(kPool), tape_(tape) {}

    LinkId dial(const Address& address) override;
    void close(LinkId link) override;
    [[nodiscard]] size_t backlog(LinkId link) const override;
    ClockId clock_id(Instant now) override { return tape_.actor_.clock_id(now); }
    uint64_t draw_secret() override;
    void note(std::string_view event) override;
    void log(std::string_view line) override;
    MutableBytes append(LinkId link, size_t size) override;

   private:
    Tape& tape_;
    std::vector<std::byte> unsent_;
    uint64_t secrets_ = 0;
  };

  void call(std::function<void()> step);
  [[nodiscard]] uint64_t ask(const std::function<uint64_t()>& question);

  Actor& actor_;
  Machine* machine_ = nullptr;
  std::optional<TapedNetwork> network_;
  std::vector<std::function<void()>> steps_;
  std::deque<uint64_t> answers_;  ///< What the network told the machine during those.
  absl::btree_set<LinkId> links_;
  absl::btree_set<LinkId> links_at_end_;
  std::optional<Instant> ended_;
  uint64_t bytes_at_end_ = 0;
  Duration clock_behind_{};
  Instant next_turn_{};
  bool is_muted_ = false;
};

}  // namespace pagepool::sim
