#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "runtime/endpoint.h"

namespace pagepool {

struct Numbered {
  static constexpr MessageType kType{1000};
  static constexpr bool kFixed = true;
  uint64_t number = 0;
};

/// A machine, with its own endpoint, that remembers all that happens to it.
struct Listener final : Machine {
  struct Heard {
    uint64_t number = 0;
    std::vector<std::byte> payload;
  };

  Listener(Loop& loop, const Config& config, Role role) : endpoint(loop, config, role) {
    endpoint.attach(*this);
  }

  void on_accept(LinkId link, Role role, Instant /*now*/) override {
    accepted.push_back(link);
    roles.push_back(role);
  }
  void on_frame(LinkId link, const Frame& frame, Instant /*now*/) override {
    if (react) react(link);
    heard.push_back({codec::decode<Numbered>(frame.fields).value_or(Numbered{}).number,
                     {frame.payload.begin(), frame.payload.end()}});
  }
  void on_close(LinkId /*link*/, CloseReason reason, Instant /*now*/) override { closed.push_back(reason); }
  Instant on_turn(Instant now) override {
    turns.push_back(now);
    leeways.push_back(endpoint.leeway());
    return now < alarm ? alarm : kNever;
  }
  [[nodiscard]] Background background() const override { return work; }

  [[nodiscard]] uint64_t noted(std::string_view event) const {
    return endpoint.notes().contains(event) ? endpoint.notes().at(event) : 0;
  }

  Endpoint endpoint;
  std::function<void(LinkId)> react;
  Instant alarm = kNever;
  std::vector<LinkId> accepted;
  std::vector<Role> roles;
  std::vector<Heard> heard;
  std::vector<CloseReason> closed;
  std::vector<Instant> turns;
  std::vector<Leeway> leeways;
  Background work;
};

/// One loop, on the test's thread, with a listener on it.
struct LoopFixture : testing::Test {
  /// Returns how many events there were.
  size_t step(Duration most = 5ms) {
    Loop::Events events;
    loop.wait(std::min(most, loop.settle() - clock_now()), events);
    loop.dispatch(events);
    return events.count;
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& done) {
    const Instant deadline = clock_now() + 60s;
    while (!done() && clock_now() < deadline) step();
    return done();
  }

  void run_until_quiet() {
    while (step(20ms) > 0) {
    }
  }

  Config config{generate_credentials()};
  Loop loop;
  Listener server{loop, config, Role::kServer};
  Address address{kLoopback, server.endpoint.listen({kLoopback, 0})};
};

inline std::vector<std::byte> pattern(size_t size, uint64_t seed) {
  std::vector<std::byte> bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>((i + seed) * 2654435761U >> 13U);
  return bytes;
}

}  // namespace pagepool
