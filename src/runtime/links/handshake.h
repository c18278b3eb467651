#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/credentials.h"

namespace pagepool {

/// One end of the exchange in which both ends of a link prove one role's key, without sending it:
///
///     dialler:   Greeting   role, nonce, format levels
///     listener:  Challenge  nonce, format levels, HMAC(key, "listener", pool, version, and all of those)
///     dialler:   Response   HMAC(key, "dialler", the same)
///
/// Both nonces are fresh, so no proof can be replayed, and the labels differ, so none can be reflected.
/// While keys are rotated, the Challenge has a proof for each of two, and any key that both ends have will
/// do. A listener that shares no level with the dialler answers with a Denial, which gives its own.
class Handshake {
 public:
  /// 256 bits, in a form that the codec can carry.
  struct Token {
    uint64_t first, second, third, fourth;
  };
  static constexpr size_t kMaxFrameSize = 512;

  enum class Outcome : uint8_t { kPending, kProved, kDenied, kNoCommonLevel, kGarbled };
  struct Step {
    Outcome outcome{};
    std::vector<std::byte> reply;  ///< To send, whatever the outcome.
    uint64_t key_print = 0;        ///< Of the key that was proved.
    bool has_same_keys = false;    ///< For a dialler: the listener accepts just the keys that it has.
  };

  /// A dialler names its role. A listener learns the role from the Greeting.
  ///
  /// A link within one machine has a `connection`: a name that both of its ends see and no other link has. A
  /// proof is good only there, or any process could pose as an agent and pass a program's proofs on.
  Handshake(const Credentials& credentials, std::optional<Role> dialling_as,
            std::optional<std::string> connection = {});

  [[nodiscard]] std::vector<std::byte> greeting() const;
  [[nodiscard]] Step on_frame(const Frame& frame);
  /// Tells a peer of another pool or version why the link ends. It needs to read only the header.
  [[nodiscard]] std::vector<std::byte> denial() const;
  [[nodiscard]] Role role() const { return role_; }
  [[nodiscard]] Levels own_levels() const { return dials_ ? dialler_levels_ : listener_levels_; }
  /// The other end's, once it has spoken.
  [[nodiscard]] Levels peer_levels() const { return dials_ ? listener_levels_ : dialler_levels_; }

 private:
  enum class Awaiting : uint8_t { kGreeting, kChallenge, kResponse };

  [[nodiscard]] Token proof(const Key& key, const char* side) const;
  /// The key of ours that `token` proves, if any.
  [[nodiscard]] std::optional<Key> key_proved_by(const Token& token, const char* side) const;

  const Credentials& credentials_;
  bool dials_;
  std::optional<std::string> connection_;
  Awaiting awaiting_;
  Role role_;
  Token dialler_nonce_{};
  Token listener_nonce_{};
  Levels dialler_levels_;
  Levels listener_levels_;
};

[[nodiscard]] uint64_t fingerprint(const Key& key);

}  // namespace pagepool
