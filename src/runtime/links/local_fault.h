// Why a link could not be opened, where the cause lies on this machine and not with the peer.
#pragma once

#include <string>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool {

/// What this machine lacks, by the errno of a call that opens a link. Empty if the peer may be to blame.
[[nodiscard]] std::string local_cause_of(int error);
/// Whether it is a lack of descriptors or memory.
[[nodiscard]] bool is_shortage(int error);

/// The latest such failure of one endpoint, so that its errors need not blame the pool.
class LocalFault {
 public:
  void note(const Address& address, std::string cause, Instant now);
  /// A later dial of `address` has got past this machine.
  void clear(const Address& address);
  /// Such as "this process is out of memory, so it cannot connect to s1:7000". Empty if there is none now.
  [[nodiscard]] std::string describe(Instant now) const;

 private:
  std::string address_;
  std::string cause_;
  Instant noted_at_{};
};

}  // namespace pagepool
