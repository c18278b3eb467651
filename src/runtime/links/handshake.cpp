#include "runtime/links/handshake.h"

#include <openssl/crypto.h>

#include "base/check.h"
#include "base/sha256.h"
#include "runtime/system.h"

namespace pagepool {
namespace {

using Token = Handshake::Token;

struct Greeting {
  static constexpr MessageType kType{1};
  Role role{};
  Token nonce{};
  Levels levels;
};

struct Challenge {
  static constexpr MessageType kType{2};
  Token nonce{};
  Token proof{};
  Levels levels;
  Token spare_proof{};
};

struct Response {
  static constexpr MessageType kType{3};
  Token proof{};
};

struct Denial {
  static constexpr MessageType kType{4};
  bool no_common_level = false;
  Levels levels;
};

struct Transcript {
  std::string side;
  PoolId pool{};
  uint16_t version = kProtocolVersion;
  Role role{};
  Token dialler_nonce{};
  Token listener_nonce{};
  Levels dialler_levels;
  Levels listener_levels;
  bool local = false;
  std::string connection;
};

Token sign(const Key& key, std::string_view text) {
  return std::bit_cast<Token>(hmac_sha256(key, std::as_bytes(std::span(text))));
}

}  // namespace

uint64_t fingerprint(const Key& key) { return sign(key, "fingerprint").first; }

Handshake::Handshake(const Credentials& credentials, std::optional<Role> dialling_as,
                     std::optional<std::string> connection)
    : credentials_(credentials),
      dials_(dialling_as.has_value()),
      connection_(std::move(connection)),
      awaiting_(dialling_as ? Awaiting::kChallenge : Awaiting::kGreeting),
      role_(dialling_as.value_or(Role{})) {
  (dials_ ? dialler_nonce_ : listener_nonce_) = random_value<Token>();
  (dials_ ? dialler_levels_ : listener_levels_) = credentials.levels;
}

std::vector<std::byte> Handshake::greeting() const {
  return framed(credentials_.pool, Greeting{role_, dialler_nonce_, dialler_levels_});
}

std::vector<std::byte> Handshake::denial() const { return framed(credentials_.pool, Denial{}); }

Handshake::Step Handshake::on_frame(const Frame& frame) {
  Step step{Outcome::kGarbled};
  const auto on_greeting = [&](const Greeting& greeting) {
    if (raw(greeting.role) >= kRoles.size() || (connection_ && greeting.role != Role::kClient)) return;
    role_ = greeting.role;
    dialler_nonce_ = greeting.nonce;
    dialler_levels_ = greeting.levels;
    if (!agree(dialler_levels_, listener_levels_)) {
      step = {Outcome::kNoCommonLevel, framed(credentials_.pool, Denial{true, listener_levels_})};
      return;
    }
    awaiting_ = Awaiting::kResponse;
    Challenge challenge{listener_nonce_, proof(credentials_.key(role_).value(), "listener"),
                        listener_levels_};
    if (const auto& spare = credentials_.spare_key(role_)) challenge.spare_proof = proof(*spare, "listener");
    step = {Outcome::kPending, framed(credentials_.pool, challenge)};
  };
  const auto on_challenge = [&](const Challenge& challenge) {
    listener_nonce_ = challenge.nonce;
    listener_levels_ = challenge.levels;
    const auto first = key_proved_by(challenge.proof, "listener");
    const auto spare = key_proved_by(challenge.spare_proof, "listener");
    const auto& key = first ? first : spare;
    const bool has_spare = std::bit_cast<Key>(challenge.spare_proof) != Key{};
    const bool has_same_keys =
        first == credentials_.key(role_) && (credentials_.spare_key(role_) ? spare.has_value() : !has_spare);
    step = key ? Step{Outcome::kProved, framed(credentials_.pool, Response{proof(*key, "dialler")}),
                      fingerprint(*key), has_same_keys}
               : Step{Outcome::kDenied, denial()};
  };
  const auto on_response = [&](const Response& response) {
    const auto key = key_proved_by(response.proof, "dialler");
    step = key ? Step{Outcome::kProved, {}, fingerprint(*key)} : Step{Outcome::kDenied, denial()};
  };
  const auto on_denial = [&](const Denial& denial) {
    step = {dials_ && denial.no_common_level ? Outcome::kNoCommonLevel : Outcome::kDenied};
    listener_levels_ = denial.levels;
  };
  if (dispatch<Denial>(frame, on_denial)) return step;
  switch (awaiting_) {
    case Awaiting::kGreeting:
      std::ignore = dispatch<Greeting>(frame, on_greeting);
      break;
    case Awaiting::kChallenge:
      std::ignore = dispatch<Challenge>(frame, on_challenge);
      break;
    case Awaiting::kResponse:
      std::ignore = dispatch<Response>(frame, on_response);
      break;
  }
  return step;
}

Token Handshake::proof(const Key& key, const char* side) const {
  const std::string text = codec::encode(
      Transcript{side, credentials_.pool, kProtocolVersion, role_, dialler_nonce_, listener_nonce_,
                 dialler_levels_, listener_levels_, connection_.has_value(), connection_.value_or("")});
  return sign(key, text);
}

std::optional<Key> Handshake::key_proved_by(const Token& token, const char* side) const {
  for (const Key& key : credentials_.all_keys(role_)) {
    const Token expected = proof(key, side);
    if (CRYPTO_memcmp(&token, &expected, sizeof token) == 0) return key;
  }
  return std::nullopt;
}

}  // namespace pagepool
