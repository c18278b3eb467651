#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "server/replication/replicator.h"

namespace pagepool {

enum class Health : uint8_t {
  kIntact,
  kMending,
  kOutOfReach,    ///< A living server may have a sound copy, but it is away or does not answer.
  kBeyondRepair,  ///< Every living server that could have one has been asked.
};

/// Finds this shard's pages that do not match their checksums, and replaces them from another copy of the
/// same version.
class Mender {
 public:
  Mender(ShardContext& context, Copies& copies, Partners& partners, Replicator& replicator)
      : context_(context),
        pages_(copies.pages),
        copies_(copies),
        partners_(partners),
        replicator_(replicator) {}

  /// Checks a page, and starts mending it if need be. Parked accesses are woken when that ends.
  [[nodiscard]] Health probe(PageKey key);
  /// What another copy has of one page.
  void on_answer(const Pages& answer, Bytes data);
  /// Sends another shard's answer on to its destination.
  void pass_on(Pages answer, Bytes data);
  /// Replaces a page of a merge that is beyond repair with the latest sound version that was offered, if any.
  /// Only the merge's fill may call this, and must then send the page.
  [[nodiscard]] bool take_later_version(PageKey key);
  void on_heartbeat();
  /// Notes that no copy of the page is sound.
  void give_up(PageKey key);
  /// The first few such pages that are still here, and have not been written since.
  [[nodiscard]] std::vector<PageKey> beyond_repair();
  /// Adds the damaged pages that this shard would serve, and that wait for copies which are out of reach.
  void report_to(std::vector<WithheldPages>& withheld) const;
  [[nodiscard]] size_t under_way() const { return attempts_.size(); }

 private:
  /// The work of writes that never finished, and are still in doubt.
  struct LaterVersion {
    PageStamp stamp;
    std::vector<std::byte> data;
    std::vector<WriteRecord> records;
  };
  struct Attempt {
    Instant asked{};
    Version version;               ///< Of the damaged page.
    Epoch epoch{};                 ///< Of the placement that named the copies.
    std::vector<ShardId> awaited;  ///< The copies that have yet to answer.
    bool rewritten = false;        ///< A write has finished at that epoch, so the backups have this version.
    uint32_t repeats = 0;
    std::unique_ptr<LaterVersion> later;
  };

  [[nodiscard]] std::vector<ShardId> other_copies(const Placement& placement) const;
  [[nodiscard]] bool is_current(PageKey key, const Attempt& attempt) const;
  [[nodiscard]] bool is_out_of_reach(const Attempt& attempt) const;
  /// Pages pass from a retained copy to its successor. So that `origin` lacks one counts only after the
  /// retained copies that it holds have answered.
  [[nodiscard]] bool awaits_predecessor(const Attempt& attempt, ShardId origin) const;
  /// Whether an answer with another version is due to a write, and so does not show that `origin` lacks this
  /// one.
  [[nodiscard]] bool crossed_a_write(ShardId origin, Version theirs, PageKey key,
                                     const Attempt& attempt) const;
  void on_later_version(const Pages& answer, Bytes data, Attempt& attempt);
  /// Every copy has answered, and none has that version sound.
  [[nodiscard]] Health conclude(PageKey key);
  /// Whom `holder` is to send its answer through, if anybody.
  [[nodiscard]] ShardId detour(ShardId holder, uint32_t repeats) const;
  /// Asks for the awaited copies: all, or only those that `only_holder` has.
  void ask(PageKey key, const Attempt& attempt, ShardId only_holder = kNoShard);

  ShardContext& context_;
  PageStore& pages_;
  Copies& copies_;
  Partners& partners_;
  Replicator& replicator_;
  absl::btree_map<PageKey, Attempt> attempts_;
  absl::btree_set<PageKey> given_up_;
};

}  // namespace pagepool
