#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "protocol/machine.h"
#include "runtime/config.h"
#include "runtime/links/local_fault.h"
#include "runtime/loop.h"
#include "runtime/own_clock.h"
#include "runtime/system.h"

namespace pagepool {

class LinkTable;
class Schedule;

/// One machine's Network on a Loop. Declare it before the machine, which then dies first:
///
///     Endpoint endpoint(loop, config, Role::kServer);
///     Shard shard(endpoint, ...);
///     endpoint.attach(shard);
///
/// Endpoints may come and go while the loop runs, but not inside a call to their own machine.
class Endpoint final : public Network {
 public:
  using Log = std::function<void(std::string_view)>;
  using Taker = std::function<void(Descriptor, uint32_t)>;

  /// Dials with the key of `role`, and throws Error(denied) if `config` lacks it. No `log` means silence.
  Endpoint(Loop& loop, const Config& config, Role role, Log log = {});
  /// Closes every link as close() does, and tells the machine nothing.
  ~Endpoint() override;
  /// The part of that which may need memory, for an owner that must outlive a lack of it.
  void close_all();

  /// Accepts links of all three roles, and returns the port, which the system picks if it is 0.
  /// Throws Error if a key is missing or the address cannot be had. `ports` is how many such listeners share
  /// the process's descriptors.
  uint16_t listen(const Address& address, size_t ports = 1);
  /// Events flow to `machine` from the next settle() on. Call this before the loop runs again.
  void attach(Machine& machine);
  /// Asks for a turn at the next settle(), after the machine was called from outside the loop.
  void touch();

  /// It must have a key for each role that the old one had. The links of any key that it lacks are broken.
  void set_credentials(const Credentials& credentials);

  /// From now on its local listener only accepts. `taker` gets each socket, and the id of the process that
  /// dialled if that is known, and must bring it to some endpoint's take_local().
  void pass_callers_to(Taker taker) { taker_ = std::move(taker); }
  /// Serves a local connection as if its own listener had accepted it. `takers` is how many endpoints share
  /// the process's descriptors in this way.
  void take_local(Descriptor socket, size_t takers);
  /// Gives `file`, which must outlive this, to each process of this machine that dials and proves its key.
  void lend(const Descriptor& file) { lent_ = &file; }
  /// The link to the last such listener, until take_borrowed() has given what it lent, which may be nothing.
  [[nodiscard]] LinkId lender() const { return lender_; }
  [[nodiscard]] Descriptor take_borrowed() {
    lender_ = kNoLink;
    return std::move(borrowed_);
  }

  /// How often each event has been noted, by the machine or by the runtime.
  [[nodiscard]] const std::map<std::string_view, uint64_t>& notes() const { return notes_; }
  [[nodiscard]] const Handshakes& handshakes() const { return handshakes_; }
  /// Whether the last listener that it has dialled and proved accepts just the keys that it has itself.
  [[nodiscard]] bool has_met_same_keys() const { return has_met_same_keys_; }
  [[nodiscard]] const LocalFault& local_fault() const { return local_fault_; }
  [[nodiscard]] const Loop& loop() const { return loop_; }
  [[nodiscard]] size_t open_links() const { return open_links_; }

  [[nodiscard]] LinkId dial(const Address& address) override;
  [[nodiscard]] LinkId dial_paced(const Address& address) override;
  void close(LinkId link) override;
  [[nodiscard]] size_t backlog(LinkId link) const override;
  void mark_bulk(LinkId link) override;
  [[nodiscard]] Leeway leeway() const override;
  [[nodiscard]] CpuShares cpu_shares() const override { return loop_.cpu_shares(); }
  [[nodiscard]] ClockId clock_id(Instant now) override { return clock_.id(now); }
  [[nodiscard]] Duration date(Instant /*now*/) const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  [[nodiscard]] std::vector<uint64_t> key_prints(Role role) const override;
  [[nodiscard]] uint64_t draw_secret() override;
  void note(std::string_view event) override { ++notes_[event]; }
  void log(std::string_view line) override;
  [[nodiscard]] MutableBytes append(LinkId link, size_t size) override;

 private:
  friend class LinkTable;

  const Loop& loop_;
  LinkTable& links_;
  Schedule& schedule_;
  Credentials credentials_;
  mutable std::array<std::vector<uint64_t>, kRoles.size()> prints_;  ///< Worked out at the first use.
  Role role_;
  Duration handshake_timeout_;
  Log log_;
  OwnClock clock_;
  Machine* machine_ = nullptr;
  size_t seat_ = 0;
  size_t open_links_ = 0;
  size_t ports_ = 1;  ///< As given to listen().
  std::map<std::string_view, uint64_t> notes_;
  Handshakes handshakes_;
  bool has_met_same_keys_ = false;
  LocalFault local_fault_;
  Taker taker_;
  const Descriptor* lent_ = nullptr;
  LinkId lender_ = kNoLink;
  Descriptor borrowed_;
};

}  // namespace pagepool
