#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/frame.h"

namespace pagepool {

/// Small messages of one type, which will go to one link in one frame.
class Pack {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] bool takes(MessageType type) const {
    return empty() || (type == type_ && count_ < codec::packed::kMostMessages && size_ < kAmpleSize);
  }

  template <Packable Message>
  void add(const Message& message, Bytes payload) {
    const size_t most =
        size_ + 1 + codec::packed::kMostOverhead + codec::packed::size_of_bytes(message, payload);
    if (most > bytes_.size()) bytes_.resize(2 * most);
    if (count_++ == 0) {
      type_ = Message::kType;
      last_ = {};
      bytes_[size_++] = std::byte{codec::packed::kWordsOf<Message>};
    }
    size_ = codec::packed::append(message, payload, last_, &bytes_[size_]) - bytes_.data();
  }

  [[nodiscard]] size_t frame_size() const { return sizeof(FrameHeader) + size_; }
  /// Writes the frame into `room`, which has frame_size(), and leaves the pack empty.
  void move_into(MutableBytes room, PoolId pool) {
    copy_bytes(room.subspan(sizeof(FrameHeader)), Bytes(bytes_).first(size_));
    seal_frame(room.data(), pool, MessageType(static_cast<uint16_t>(type_) | kPackedBit), size_, 0);
    count_ = size_ = 0;
  }

 private:
  static constexpr size_t kAmpleSize = 16384;

  MessageType type_{};
  size_t count_ = 0;
  size_t size_ = 0;
  std::vector<std::byte> bytes_;
  codec::packed::Words last_{};
};

/// The packs that are being filled, one for each link. It keeps their memory for the next ones.
template <typename Link>
class Packs {
 public:
  [[nodiscard]] Pack& open(Link link) {
    const auto [entry, added] = places_.try_emplace(link, places_.size());
    if (entry->second == packs_.size()) packs_.emplace_back();
    if (added) packs_[entry->second].first = link;
    return packs_[entry->second].second;
  }

  [[nodiscard]] Pack* find(Link link) {
    if (places_.empty()) return nullptr;
    const auto entry = places_.find(link);
    return entry != places_.end() ? &packs_[entry->second].second : nullptr;
  }

  /// Calls `send(link, pack)`, which must empty it, for each in the order of opening.
  template <typename Send>
  void close_all(Send send) {
    if (places_.empty()) return;
    for (auto& [link, pack] : std::span(packs_).first(places_.size())) send(link, pack);
    places_.clear();
  }

 private:
  std::vector<std::pair<Link, Pack>> packs_;
  absl::flat_hash_map<Link, size_t> places_;  ///< Never iterated.
};

}  // namespace pagepool
