#pragma once

#include <array>

#include "tests/sim/world/describe.h"
#include "tests/support/fake_network.h"

namespace pagepool::fuzz {

/// Reads a fuzzer's bytes as choices and as messages that decode. Numbers are mostly small ones, keys of the
/// first region, or extremes, because others would seldom get past a machine's first test.
class Script {
 public:
  Script(const uint8_t* data, size_t size) : left_(data, size) {}

  [[nodiscard]] bool ended() const { return left_.empty(); }

  uint8_t byte() {
    if (ended()) return 0;
    const uint8_t value = left_.front();
    left_ = left_.subspan(1);
    return value;
  }

  uint64_t number() {
    const uint8_t kind = byte();
    if (kind < 160) return kind % 8;
    if (kind < 200) return page_key(1, byte());
    if (kind < 220) return byte();
    if (kind < 245) return (uint64_t{2} << (byte() % 64U)) - kind % 3;
    uint64_t value = 0;
    for (size_t index = 0; index < sizeof value; ++index) value = value << 8U | byte();
    return value;
  }

  Duration pause() { return 1us * (int64_t{1} << (byte() % 24U)); }

  template <typename T>
  T draw() {
    T value{};
    fill(value);
    return value;
  }

  /// None, one or two pages of zeros, or a stray size.
  Bytes payload() {
    static constexpr std::array<std::byte, 2 * kPageSize> kZeros{};
    constexpr std::array<size_t, 8> kSizes{0, 0, 0, kPageSize, kPageSize, kPageSize, 2 * kPageSize, 5};
    return Bytes(kZeros).first(kSizes.at(byte() % kSizes.size()));
  }

  /// Gives `machine` any message of the protocol, after `adjust` has had a chance to make it more plausible.
  template <typename Adjust>
  void send_any(Machine& machine, LinkId link, Instant now, Adjust adjust) {
    const Bytes pages = payload();
    auto any = draw<sim::AnyMessage>();
    std::visit(
        [&](auto& message) {
          if constexpr (std::is_invocable_v<Adjust, decltype(message), Bytes>) {
            if (byte() % 8 != 7) adjust(message, pages);
          }
          deliver(machine, link, message, now, pages);
        },
        any);
  }

 private:
  template <typename T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = byte() % 2 == 1;
    } else if constexpr (codec::Scalar<T>) {
      const uint64_t bits = number();
      std::memcpy(static_cast<void*>(&value), &bits, sizeof value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      for (int left = byte() % 128; left > 0 && !ended(); --left) value += static_cast<char>(byte());
    } else if constexpr (codec::Collection<T>) {
      for (int left = byte() % 4; left > 0; --left) value.insert(value.end(), draw<typename T::value_type>());
    } else if constexpr (codec::Choice<T>) {
      choose(value, byte() % std::variant_size_v<T>, std::make_index_sequence<std::variant_size_v<T>>{});
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }

  template <typename Variant, size_t... Index>
  void choose(Variant& value, size_t chosen, std::index_sequence<Index...> /*all*/) {
    ((chosen == Index ? fill(value.template emplace<Index>()) : void()), ...);
  }

  std::span<const uint8_t> left_;
};

/// Runs a fuzzer's input to its end, on a new `Stage` that reads one step of it at a time.
template <typename Stage>
int play(const uint8_t* data, size_t size) {
  Script script(data, size);
  Stage stage(script);
  while (!script.ended()) stage.step();
  return 0;
}

/// Gives `machine` turns until it has nothing to do at once. A machine that never rests is a failure.
inline void settle(Machine& machine, Instant& now) {
  constexpr int kMostTurns = 100'000;
  for (int turns = 0; machine.on_turn(now) <= now; ++turns) {
    POOL_CHECK(turns < kMostTurns, "the machine spins");
    now += 1us;
  }
}

}  // namespace pagepool::fuzz
