#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>

#include "server/links/partners.h"
#include "server/replication/recycler.h"

namespace pagepool {

/// Where an access's answer goes.
struct ReplyTo {
  LinkId link{};
  uint64_t tag = 0;
};

/// The answer that a write with this outcome gets, the first time and every time.
[[nodiscard]] inline Answer answer_from(const WriteRecord& record, uint64_t tag) {
  return {tag, record.conflict ? Verdict::kConflict : Verdict::kDone, record.version, record.previous};
}

/// The writes that this node has ordered as primary and its backups have yet to confirm.
/// Only when they have does a write reach the store, and so any reader, transfer or answer.
class Replicator {
 public:
  struct Write
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    WriteRecord record;
    PageStamp stamp;  ///< With `data`, the page after this write. Unused in a conflict.
    ReplyTo reply_to;

    uint64_t id = 0;
    Epoch epoch{};  ///< At which it was last sent.
    std::array<NodeId, 2> sent_to{};
    std::array<NodeId, 2> awaited{};
    std::unique_ptr<Write> next;  ///< The next write to the same page.
    PageBuffer data;
  };

  Replicator(NodeContext& context, Partners& partners) : context_(context), partners_(partners) {}

  /// What the page will hold once its unfinished writes finish, if that is not zeros.
  [[nodiscard]] std::optional<StoredPage> latest(PageKey key) const;
  /// The host's last unfinished write to the page, if any.
  [[nodiscard]] Write* last_from(HostId host, PageKey key);
  [[nodiscard]] bool has_room() const { return count_ < kMaxUnfinished; }

  /// A blank for the caller to fill in, up to `reply_to` and `data`, and pass to start().
  [[nodiscard]] std::unique_ptr<Write> blank() { return blanks_.take(); }
  void start(std::unique_ptr<Write> write, const Placement& placement);

  void on_replicated(NodeId from, const Replicated& confirmation);
  void on_relinked(NodeId node);
  /// The placement of `range` has changed.
  void on_change(Range range);
  /// Tries again to finish the writes for which there was no memory.
  void on_heartbeat();

  [[nodiscard]] bool any_in(Range range) const;
  [[nodiscard]] bool any_from_retired_host() const;
  [[nodiscard]] uint64_t finished_below(NodeId partner) const;
  [[nodiscard]] size_t size() const { return count_; }

 private:
  static constexpr size_t kMaxUnfinished = 16384;

  struct Queue {
    std::unique_ptr<Write> first;
    Write* last = nullptr;
    const Write* last_change = nullptr;  ///< The last that is not a conflict.
  };

  void send(Write& write, const Placement& placement);
  void send_to(NodeId node, const Write& write);
  void finish_confirmed(PageKey key);
  void pop(PageKey key);

  NodeContext& context_;
  Partners& partners_;
  boost::intrusive::list<Write, boost::intrusive::constant_time_size<false>> in_order_;
  absl::flat_hash_map<PageKey, Queue> by_page_;
  Recycler<Write> blanks_;
  uint64_t next_id_ = 1;
  size_t count_ = 0;
};

}  // namespace pagepool
