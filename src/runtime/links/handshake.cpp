#include "runtime/links/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "runtime/system.h"

namespace pagepool {
namespace {

using Token = Handshake::Token;

struct Greeting {
  static constexpr MessageType kType{1};
  Role role{};
  Token nonce{};
};

struct Challenge {
  static constexpr MessageType kType{2};
  Token nonce{};
  Token proof{};
};

struct Response {
  static constexpr MessageType kType{3};
  Token proof{};
};

struct Denial {
  static constexpr MessageType kType{4};
};

struct Transcript {
  std::string side;
  PoolId pool{};
  uint16_t version = kProtocolVersion;
  Role role{};
  Token dialler_nonce{};
  Token listener_nonce{};
};

}  // namespace

Handshake::Handshake(const Credentials& credentials, std::optional<Role> dialling_as)
    : credentials_(credentials),
      awaiting_(dialling_as ? Awaiting::kChallenge : Awaiting::kGreeting),
      role_(dialling_as.value_or(Role{})) {
  (dialling_as ? dialler_nonce_ : listener_nonce_) = random_value<Token>();
}

std::vector<std::byte> Handshake::greeting() const {
  return framed(credentials_.pool, Greeting{role_, dialler_nonce_});
}

std::vector<std::byte> Handshake::denial() const { return framed(credentials_.pool, Denial{}); }

Handshake::Step Handshake::on_frame(const Frame& frame) {
  Step step{Outcome::kGarbled};
  const auto on_greeting = [&](const Greeting& greeting) {
    if (raw(greeting.role) >= kRoles.size()) return;
    role_ = greeting.role;
    dialler_nonce_ = greeting.nonce;
    awaiting_ = Awaiting::kResponse;
    step = {Outcome::kPending, framed(credentials_.pool, Challenge{listener_nonce_, proof("listener")})};
  };
  const auto on_challenge = [&](const Challenge& challenge) {
    listener_nonce_ = challenge.nonce;
    step = is_proof(challenge.proof, "listener")
               ? Step{Outcome::kProved, framed(credentials_.pool, Response{proof("dialler")})}
               : Step{Outcome::kDenied, denial()};
  };
  const auto on_response = [&](const Response& response) {
    step = is_proof(response.proof, "dialler") ? Step{Outcome::kProved} : Step{Outcome::kDenied, denial()};
  };
  if (frame.type == Denial::kType) return {Outcome::kDenied};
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

Token Handshake::proof(const char* side) const {
  const Key& key = credentials_.key(role_).value();
  const std::string text = codec::encode(
      Transcript{side, credentials_.pool, kProtocolVersion, role_, dialler_nonce_, listener_nonce_});
  Token token{};
  const auto* done = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                          reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                          reinterpret_cast<uint8_t*>(&token), nullptr);
  POOL_CHECK(done != nullptr, "OpenSSL has no HMAC-SHA256");
  return token;
}

bool Handshake::is_proof(const Token& token, const char* side) const {
  const Token expected = proof(side);
  return CRYPTO_memcmp(&token, &expected, sizeof token) == 0;
}

}  // namespace pagepool
