#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <string_view>
#include <vector>

#include "byte_ranges.h"
#include "pagepool/pagepool.hpp"
#include "write_line.h"

namespace pagepool {

/// A region as an array of bytes. Any thread may call it, and several devices may share a region.
/// A call that fails, or takes longer than Options::timeout, throws Error.
///
/// The device renews a lease that has lapsed. It cannot tell how long a write has waited in its socket, so
/// the connections that it had until then write no more.
class BlockDevice {
 public:
  /// One source of writes, for as long as it lives.
  class Connection {
   public:
    /// A local peer's hang-up shows at once. A remote one's, which comes by TCP or a tunnel, can be any time
    /// behind its writes, so all that is known of it is that it was there when the connection opened.
    enum class Peer : uint8_t { local, remote };

    /// `has_hung_up` says whether its user is known to have gone, even if some of its writes have yet to be
    /// read. It is called on the thread of a write or a flush, and must not wait.
    explicit Connection(
        BlockDevice& device, std::function<bool()> has_hung_up = [] { return false; },
        Peer peer = Peer::local);
    ~Connection();
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;

    [[nodiscard]] BlockDevice& device() const { return device_; }
    [[nodiscard]] bool is_remote() const { return peer_ == Peer::remote; }
    /// Changes only these bytes, whoever else writes to the rest of their pages. Writes that share a page
    /// take effect in the order of the calls. After a hang-up it throws if another connection may have
    /// written or flushed since. For a remote peer it also throws if another has flushed, or written any of
    /// these bytes, since this one opened.
    void write(uint64_t offset, std::span<const std::byte> from) { device_.write(*this, offset, from); }
    /// Once this returns, every earlier write to the device has landed or never will. That includes those
    /// that threw, and any that a connection which has hung up is still to bring. So it shuts out every
    /// other remote connection. A remote one throws instead if it is shut out, or a newer one is writing.
    void flush() { device_.flush(*this); }

   private:
    friend class BlockDevice;

    BlockDevice& device_;
    std::function<bool()> has_hung_up_;
    Peer peer_;
    std::atomic<bool> saw_lapse_ = false;
    // The device's mutex guards the rest.
    bool has_written_ = false;
    bool others_called_ = false;   ///< Since it was last seen open.
    bool others_flushed_ = false;  ///< Since it opened, if it is remote. Likewise the next.
    ByteRanges others_wrote_;
  };

  BlockDevice(const Options& options, std::string_view region);

  [[nodiscard]] const Region& region() const { return region_; }
  [[nodiscard]] uint64_t size() const { return region_.pages * kPageSize; }
  /// As far as it knows, if the directory does not answer within a moment.
  [[nodiscard]] bool is_sealed();
  void read(uint64_t offset, std::span<std::byte> into);
  /// As Client::take_over_name().
  void take_over_name();
  /// Asks the directory, and throws `fenced` if this device is.
  void require_unfenced();

 private:
  class TimeLimit;

  void write(Connection& connection, uint64_t offset, std::span<const std::byte> from);
  void flush(Connection& asker);
  /// These two throw, or tell the other connections of the call. They need `mutex_`.
  void admit_write(Connection& writer, uint64_t begin, uint64_t end);
  void admit_flush(Connection& asker);
  /// Throws if a call of another connection may have followed its hang-up, and that bars all its writes.
  static void require_current(Connection& connection);
  void settle_doubts(const TimeLimit& limit);
  /// For requests that change nothing. It makes them again after each lapse, until all are `settled`.
  void run_through_lapses(const std::function<std::vector<Request>()>& make, bool (*settled)(const Request&),
                          const TimeLimit& limit);
  /// Renews the lease if it has lapsed. Nobody else renews it until the result is released.
  std::unique_lock<std::timed_mutex> hold_lease(const TimeLimit& limit);

  std::chrono::microseconds timeout_;
  Client client_;
  Region region_;
  std::atomic<bool> sealed_ = false;
  WriteLine line_;
  std::timed_mutex renewing_;
  std::shared_mutex sending_;  ///< Shared by each write from its look at `saw_lapse_` until it has ended.
  std::mutex mutex_;           ///< Guards the rest.
  std::list<Connection*> connections_;  ///< Oldest first.
  uint64_t doubts_ = 0;
  std::map<uint64_t, uint64_t> doubtful_;  ///< The pages whose write threw in doubt, and `doubts_` then.
};

}  // namespace pagepool
