// The part of LinkTable that reads links and hands their frames to machines.
//
// Frames are delivered in groups, so that a machine can overlap their waits for memory. Where each caller
// sends one request at a time, a group takes the frames of several links.
#include <fmt/core.h>

#include <cerrno>

#include "base/overloaded.h"
#include "protocol/client_messages.h"
#include "protocol/peer_messages.h"
#include "runtime/links/link_table.h"
#include "runtime/links/unproved.h"

#include "base/trace.h"

namespace pagepool {
namespace {

/// The first waits while the others are read. More gave no gain.
constexpr size_t kMostLinksInGroup = 8;

}  // namespace

uint8_t LinkTable::kind_of(MessageType type) {
  if (type == Access::kType || type == Answer::kType || type == Replicate::kType || type == Replicated::kType ||
      type == Mapping::kType)
    return trace::kAccess;
  if (type == Pages::kType) return trace::kChunkIn;
  if (type == Ask::kType || type == Credit::kType || type == PagesReceived::kType) return trace::kSmall;
  return type == Ping::kType || type == Pong::kType ? trace::kPing : trace::kOther;
}

bool LinkTable::brings_requests(const Link& link) {
  return link.accepted && link.stage == Stage::kOpen && !link.bulk && !link.rings;
}

FrameReader::Arrival LinkTable::read_unproved(Link& link, MutableBytes room) {
  errno = 0;
  const size_t plain = plain_bytes_in(link.socket).value_or(0);
  if (plain == 0) return {.ended = errno != EAGAIN};
  return link.input.read(link.socket.get(), room, plain);
}

bool LinkTable::receive(Link& link, size_t most) {
  const LinkId id = link.id;
  const MutableBytes room = shared_input_.filled().subspan(group_.input_size, most);
  const auto read = [&] {
    if (link.rings) return link.input.read(*link.rings, room);
    return link.local ? read_unproved(link, room) : link.input.read(link.socket.get(), room);
  };
  if (!link.rings) trace::mark(trace::kRecv, conn_of(link));
  const size_t missing = link.input.missing();
  FrameReader::Arrival arrival = read();
  if (!link.rings) {
    if (link.stage == Stage::kOpen) link.got += link.input.last;
    FrameHeader header{};
    if (arrival.following.size() >= sizeof header) std::memcpy(&header, arrival.following.data(), sizeof header);
    trace::at(0, trace::kAs, link.bulk && (missing > 0 || link.input.last > 4000) ? uint8_t{trace::kChunkIn} : kind_of(header.type));
    trace::at(trace::arrived, trace::kGot, link.got);
  }
  if (arrival.ended) {
    fail(link, CloseReason::kBroken);
    return false;
  }
  const size_t input_end = group_.input_size + arrival.following.size();
  const Bytes finished = arrival.finished.filled();
  link.owner->touch();
  const bool goes_on = parse(link, finished) && parse(link, arrival.following);

  const bool has_requests = goes_on && brings_requests(link);
  if (has_requests && !group_.senders.empty() && group_.senders.back().id == id)
    group_.senders.back().answer_now = true;
  group_.input_size = input_end;
  if (!has_requests || !finished.empty() || ++group_.links == kMostLinksInGroup ||
      group_.input_size >= kMostGroupInput)
    deliver_group();
  chunks_.give_back(std::move(arrival.finished));
  return finished.size() + arrival.following.size() >= most;
}

/// Adds the frames of `stream` to the group. False if the link has ended.
bool LinkTable::parse(Link& link, Bytes stream) {
  const LinkId id = link.id;
  const auto outlives_delivery = [&] {
    deliver_group();
    return find_heard(id) != nullptr;
  };
  while (!stream.empty()) {
    const ParsedFrame parsed = parse_frame(stream, link.owner->pool(), link.max_frame_size);
    if (!parsed.error.empty()) {
      if (outlives_delivery()) refuse_stream(link, stream, parsed.error);
      return false;
    }
    if (!parsed.frame) {
      link.input.keep(stream, parsed.size, chunks_);
      break;
    }
    if (group_.frames.size() == Group::kMostFrames && !outlives_delivery()) return false;
    group_.frames.push_back(*parsed.frame);
    group_.senders.push_back({id});
    stream = stream.subspan(parsed.size);
    // Each frame of a handshake decides how the next is read.
    if (link.stage != Stage::kOpen && !outlives_delivery()) return false;
  }
  return true;
}

LinkTable::Link* LinkTable::find_heard(LinkId id) const {
  Link* link = find(id);
  return link != nullptr && link->stage != Stage::kFailed && link->stage != Stage::kSharing ? link : nullptr;
}

void LinkTable::deliver_group() {
  group_.links = group_.input_size = 0;
  if (group_.frames.empty()) return;
  const Instant now = clock_now();
  const Link* last = find(group_.senders.back().id);
  if (group_.frames.size() > 1 && last != nullptr && last->stage == Stage::kOpen)
    last->owner->machine_->prefetch({group_.frames.data(), group_.frames.size()});

  for (size_t index = 0; index < group_.frames.size(); ++index) {
    const auto [id, answer_now] = group_.senders[index];
    Link* link = find_heard(id);
    if (link == nullptr) continue;
    if (link->stage == Stage::kOpen) {
      if (trace::on()) {
        const Frame& frame = group_.frames[index];
        const int64_t time = trace::now();
        trace::at(time, trace::Kind{kind_of(frame.type)}, raw(frame.type));
        const auto hop = [&](trace::Kind kind, uint64_t arg) {
          trace::at(0, trace::kConn, link->conn);
          trace::at(time, kind, arg);
        };
        const Overloaded note{
            [&](const Access& access, Bytes) {
              if (region_of(access.key) != trace::knob(56)) return;
              hop(trace::kHopAccess, access.key);
              trace::at(0, trace::kHopTag, access.tag);
            },
            [&](const Answer& answer, Bytes) { hop(trace::kHopAnswer, answer.tag); },
            [&](const Replicate& write, Bytes) { if (region_of(write.record.key) == trace::knob(56)) hop(trace::kHopPeer, write.record.key); },
            [&](const Replicated& done) { if (region_of(done.key) == trace::knob(56)) hop(trace::kHopPeer, done.key); }};
        std::ignore = dispatch<Access, Answer, Replicate, Replicated>(frame, note);
      }
      link->owner->machine_->on_frame(id, group_.frames[index], now);
    } else {
      continue_handshake(*link, group_.frames[index], now);
    }
    // Answers go while they and their socket are in the cache. What else was written waits to share a packet.
    if (answer_now && link->id == id && link->written) flush(*link);
    if (is_prompt && (answer_now || index + 1 == group_.frames.size()) && link->id == id && link->owner->role_ == Role::kServer)
      flush();
  }
  group_.frames.clear();
  group_.senders.clear();
}

void LinkTable::refuse_stream(Link& link, Bytes stream, std::string_view error) {
  // A denial is final, so it must not be the answer to damage on the way.
  if (link.stage == Stage::kProving && starts_undamaged(stream)) {
    send_handshake(link, link.handshake->denial());
    return deny(link, fmt::format("it sent {}", error));
  }
  complain(*link.owner, "link_garbled",
           fmt::format("dropped {}: it sent {}", peer_hostname(link.socket), error));
  fail(link, CloseReason::kBroken);
}

}  // namespace pagepool
