#pragma once

#include <list>

#include "pool/pool.h"

namespace pagepool::sim {

/// The pages of a snapshot that are written: the version of each, and its first word.
using Image = std::map<PageKey, std::pair<uint64_t, uint64_t>>;

/// Makes a call on the client's thread, and runs the world until it has ended.
CallResult call_and_wait(Client& client, const RegionCall& call);
/// Runs `call` until it is `ok`, and renews the client's lease as needed.
void run_until_ok(Client& client, PageCall& call, const std::function<void()>& done, uint64_t& failures);

/// Clients that each begin a write only once their last is acknowledged, all over some regions.
class Chains {
 public:
  Chains(Pool& pool, std::vector<Region> regions, uint32_t clients);

  /// The most that a client rests between its writes.
  Duration longest_pause = 20ms;

  [[nodiscard]] std::vector<Computer*> computers() const;
  /// Runs the world until every write has its outcome.
  void stop();
  [[nodiscard]] uint64_t failures() const { return failures_; }
  [[nodiscard]] Duration longest_write() const;

  /// Once they have stopped: fails unless `image` is of one moment from `asked` to `answered`.
  void check(const Image& image, Time asked, Time answered) const;

 private:
  struct Link {
    PageKey key = 0;
    uint64_t version = 0;
    uint64_t word = 0;  ///< What the page then begins with.
    Time began{};
    Time acknowledged{};
  };
  struct Chain {
    Client* client = nullptr;
    PageCall call;
  };

  void extend(Chain& chain);

  World& world_;
  std::vector<Region> regions_;
  std::list<Chain> chains_;
  std::vector<Link> links_;
  size_t running_ = 0;
  uint64_t words_ = 0;
  uint64_t failures_ = 0;
  bool stops_ = false;
};

}  // namespace pagepool::sim
