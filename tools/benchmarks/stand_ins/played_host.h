#pragma once

#include <fmt/core.h>

#include "agent/agent.h"
#include "played_guest.h"
#include "protocol/packed_layout.h"

namespace pagepool::stand_ins {

/// All members that are not evicted, as one agent of the process last heard.
struct AllMembers {
  void follow(const Members& news) {
    const auto drop = [&](const auto& known) {
      digest.flip(known.second);
      return true;
    };
    if (news.complete)
      std::erase_if(members,
                    [&](const auto& known) { return !is_kept(known.first, news.kept_parts) && drop(known); });
    for (const Member& member : news.members) {
      if (const auto known = members.find(member.id); known != members.end() && drop(*known))
        members.erase(known);
      if (!member.evicted) digest.flip(members[member.id] = member);
    }
  }

  std::map<ShardId, Member> members;
  MemberDigest digest;
};

/// An agent that is shown only some members must still tell a new leader that it knows them all.
class AgentNode final : public Node {
 public:
  using Node::Node;

  [[nodiscard]] LinkId dial(const Address& address) override {
    const LinkId link = Node::dial(address);
    if (all != nullptr && !address.hostname.starts_with("127.1")) enrolling_ = link;
    return link;
  }
  [[nodiscard]] MutableBytes append(LinkId link, size_t size) override {
    if (link != enrolling_ || !enrol_.empty()) return Node::append(link, size);
    enrol_.resize(size);
    return enrol_;
  }
  void send_enrol() {
    if (enrol_.empty()) return;
    const std::vector<std::byte> bytes = std::exchange(enrol_, {});
    Enrol enrol = codec::decode<Enrol>(parse_frame(bytes, pool(), bytes.size()).frame.value().fields).value();
    if (!enrol.member_digest.empty()) enrol.member_digest = all->digest.parts();
    send(std::exchange(enrolling_, kNoLink), enrol);
  }

  AllMembers* all = nullptr;

 private:
  LinkId enrolling_ = kNoLink;
  std::vector<std::byte> enrol_;
};

/// An agent of one thread, and its guests. With a `stride` over 1 it links to one in so many shards, and
/// keeps no layout.
class Host final : public Machine {
 public:
  Host(Loop& loop, const Config& config, Trunks& trunks, uint32_t number, uint32_t stride, AllMembers& all,
       bool keeps_all)
      : config_(config),
        trunks_(trunks),
        number_(number),
        stride_(stride),
        keeps_all_(keeps_all),
        endpoint_(loop, config, Role::kClient, {}),
        agent_(node_, config.settings,
               {.directories = config.directory_addresses(),
                .name = fmt::format("node{}:agent:1", number),
                .nonce = random_value<uint64_t>(),
                .machine = MachineId{number + 1}},
               address_, handshakes_) {
    node_.machine = &agent_;
    if (stride > 1) node_.all = &all;
    agent_.on_saved(UINT64_MAX);
    trunks.list(address_, node_);
    endpoint_.attach(*this);
  }

  void start_job(int count, const std::string& region) {
    // The low bits stagger a client's timers. Guests that act together find their agent in the cache.
    const uint64_t phase = mix_bits(number_) % 1024;
    for (; count > 0; --count) {
      const ClientProfile profile{.directories = {address_},
                                  .name = fmt::format("node{}:assembler:{}", number_, guests.size()),
                                  .nonce = random_value<uint64_t>() << 10U | phase,
                                  .user = "user@login",
                                  .program = "assembler",
                                  .job = region,
                                  .behind_agent = config_.directory_addresses()};
      guests.emplace_back(trunks_, endpoint_, config_.settings, profile, region).node.group_due =
          &guests_due_;
    }
    guests_due_ = Instant::min();
  }

  /// The next `count` guests leave.
  void end_some(size_t count) {
    for (; count > 0 && ended_ < guests.size(); --count)
      guests[ended_++].leave(Guest::Step::kGone, clock_now());
  }

  void on_accept(LinkId link, Role /*role*/, Instant /*now*/) override { endpoint_.close(link); }
  void on_frame(LinkId link, const Frame& frame, Instant now) override {
    trunks_.count(frame);
    node_.due = now;
    if (stride_ > 1 && frame.type == Carried::kType && frame.payload.size() > kLongReply)
      return pass_on_without_layout(link, frame, now);
    if (stride_ == 1 || frame.type != Members::kType) return agent_.on_frame(link, frame, now);
    Members members = codec::decode<Members>(frame.fields).value();
    if (keeps_all_) node_.all->follow(members);
    std::erase_if(members.members,
                  [&](const Member& member) { return raw(member.id) % stride_ != number_ % stride_; });
    const std::string fields = codec::encode(members);
    agent_.on_frame(link, {Members::kType, std::as_bytes(std::span(fields))}, now);
  }
  void on_close(LinkId link, CloseReason reason, Instant now) override {
    node_.due = now;
    agent_.on_close(link, reason, now);
  }
  Instant on_turn(Instant now) override {
    if (now >= node_.due) node_.due = agent_.on_turn(now);
    node_.send_enrol();
    if (now >= guests_due_) {
      guests_due_ = kNever;
      for (Guest& guest : guests) {
        if (now >= guest.node.due) guest.node.due = guest.on_turn(now);
        guests_due_ = std::min(guests_due_, guest.node.due);
      }
    }
    return std::min(node_.due, guests_due_);
  }

  [[nodiscard]] Agent::Stats stats() const { return agent_.stats(); }

  std::deque<Guest> guests;

 private:
  static constexpr size_t kLongReply = 16384;

  /// 2,000 copies of a layout would take 5 GB.
  void pass_on_without_layout(LinkId link, Frame carried, Instant now) {
    const Frame inner = parse_frame(carried.payload, node_.pool(), carried.payload.size()).frame.value();
    RegionReply reply = codec::decode<RegionReply>(inner.fields).value();
    if (unpack_layout(reply) && !reply.layout.empty())
      reply.layout = {{keys_of(reply.regions.front()), reply.layout.front().location}};
    const std::vector<std::byte> shorter = framed(node_.pool(), reply);
    carried.payload = shorter;
    agent_.on_frame(link, carried, now);
  }

  const Config& config_;
  Trunks& trunks_;
  uint32_t number_;
  uint32_t stride_;
  bool keeps_all_;
  size_t ended_ = 0;
  Instant guests_due_ = kNever;
  Address address_{fmt::format("@node{}", number_)};
  Handshakes handshakes_;
  Endpoint endpoint_;
  AgentNode node_{trunks_, endpoint_};
  Agent agent_;
};

}  // namespace pagepool::stand_ins
