// A Network that records what a machine does, for tests that play its peers by hand.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "protocol/machine.h"

namespace pagepool {

template <typename Message>
struct Sent {
  Message message;
  std::vector<std::byte> payload;
};

class FakeNetwork final : public Network {
 public:
  struct Link {
    Address address;  ///< Empty for a link that was accepted.
    bool open = true;
    size_t backlog = 0;
    std::vector<std::vector<std::byte>> frames;  ///< Sent and not yet taken.
    TenantKeyId tenant_key;
  };

  FakeNetwork() : Network(PoolId{1}) {}

  /// A new link, to be announced with on_accept().
  [[nodiscard]] LinkId accept(TenantKeyId key = {}) {
    const LinkId id = dial({});
    links_.at(id).tenant_key = key;
    return id;
  }
  [[nodiscard]] Link& link(LinkId id) { return links_.at(id); }
  [[nodiscard]] bool is_open(LinkId id) const { return links_.at(id).open; }
  [[nodiscard]] size_t noted(std::string_view event) const { return notes_.count(event); }
  [[nodiscard]] const std::vector<std::string>& lines() const { return lines_; }

  /// The newest link dialled to `address` that is still open, or none.
  [[nodiscard]] LinkId link_to(const Address& address) const {
    const auto found = std::find_if(links_.rbegin(), links_.rend(), [&](const auto& entry) {
      return entry.second.open && entry.second.address == address;
    });
    return found == links_.rend() ? kNoLink : found->first;
  }

  /// Removes and returns, in order, the messages of one type that were sent on `id`.
  template <typename Message>
  std::vector<Sent<Message>> take(LinkId id) {
    std::vector<Sent<Message>> taken;
    std::erase_if(links_.at(id).frames, [&](const std::vector<std::byte>& bytes) {
      const Frame frame = parse_frame(bytes, pool(), bytes.size()).frame.value();
      return dispatch<Message>(frame, [&](const Message& message, Bytes payload) {
        taken.push_back({message, {payload.begin(), payload.end()}});
      });
    });
    return taken;
  }

  /// As take(), when there must be exactly one.
  template <typename Message>
  Message take_one(LinkId id) {
    const std::vector<Sent<Message>> taken = take<Message>(id);
    POOL_CHECK(taken.size() == 1, "{} messages of type {} were sent", taken.size(), raw(Message::kType));
    return taken.front().message;
  }

  [[nodiscard]] LinkId dial(const Address& address) override {
    const LinkId id{links_.size() + 1};
    links_[id].address = address;
    return id;
  }
  void close(LinkId id) override { links_.at(id).open = false; }
  [[nodiscard]] size_t backlog(LinkId id) const override { return links_.at(id).backlog; }
  ClockId clock_id(Instant /*now*/) override { return clock_id_; }
  void set_clock_id(ClockId id) { clock_id_ = id; }
  [[nodiscard]] TenantKeyId tenant_key_of(LinkId id) const override {
    return links_.contains(id) ? links_.at(id).tenant_key : TenantKeyId{};
  }
  uint64_t draw_secret() override { return ++secrets_drawn_; }
  void note(std::string_view event) override { notes_.insert(event); }
  void log(std::string_view line) override { lines_.emplace_back(line); }
  [[nodiscard]] MutableBytes append(LinkId id, size_t size) override {
    const auto found = links_.find(id);
    if (found != links_.end() && found->second.open) return found->second.frames.emplace_back(size);
    discarded_.resize(size);
    return discarded_;
  }

 private:
  static inline thread_local uint64_t secrets_drawn_ = 0;  ///< By all, so that no two draw the same.
  ClockId clock_id_ = kSteadyClock;
  std::map<LinkId, Link> links_;
  std::multiset<std::string_view> notes_;
  std::vector<std::string> lines_;
  std::vector<std::byte> discarded_;
};

/// Hands `message` to `machine` as a frame from `link`.
template <typename Message>
void deliver(Machine& machine, LinkId link, const Message& message, Instant now, Bytes payload = {}) {
  const std::string fields = codec::encode(message);
  machine.on_frame(link, {Message::kType, std::as_bytes(std::span(fields)), payload}, now);
}

}  // namespace pagepool
