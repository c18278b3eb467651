#include "directory/term/outbox.h"

#include "base/check.h"

namespace pagepool::directory {

Peer* Outbox::peer(LinkId link) {
  const auto found = peers_.find(link);
  return found != peers_.end() ? &found->second : nullptr;
}

void Outbox::release() {
  for (; !held_.empty() && held_.front().ticket <= log_.committed(); held_.pop_front()) {
    const Held& held = held_.front();
    held_bytes_ -= held.frame.size();
    if (held.frame.empty()) {
      network_.close(held.link);
    } else {
      copy_bytes(network_.append(held.link, held.frame.size()), held.frame);
    }
  }
}

void Outbox::send_fields(LinkId link, MessageType type, std::string_view first, std::string_view rest) {
  const size_t size = first.size() + rest.size();
  const MutableBytes room = append(link, sizeof(FrameHeader) + size);
  copy_bytes(room.subspan(sizeof(FrameHeader)), std::as_bytes(std::span(first)));
  copy_bytes(room.last(rest.size()), std::as_bytes(std::span(rest)));
  seal_frame(room.data(), pool(), type, size, 0);
}

void Outbox::close_all() {
  for (const Held& held : std::exchange(held_, {})) {
    if (held.frame.empty()) network_.close(held.link);
  }
  std::vector<LinkId> links;
  for (const auto& [link, peer] : std::exchange(peers_, {})) links.push_back(link);
  std::ranges::sort(links);  // A simulation must not depend on the order of a hash table.
  for (const LinkId link : links) network_.close(link);
}

LinkId Outbox::dial(const Address& address) {
  check_failed(__FILE__, __LINE__, "the directory never dials", address.hostname);
}

void Outbox::close(LinkId link) {
  if (peers_.erase(link) > 0) held_.push_back({log_.ticket(), link});
}

MutableBytes Outbox::append(LinkId link, size_t size) {
  if (held_.empty() && log_.ticket() == log_.committed()) return network_.append(link, size);
  held_bytes_ += size;
  return held_.emplace_back(Held{log_.ticket(), link, std::vector<std::byte>(size)}).frame;
}

}  // namespace pagepool::directory
