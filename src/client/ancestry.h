// Lets a binding connect a client, in another process, for a copy of a handle. The library exports this for
// its Python module, and does not install it.
#pragma once

#include <cstdint>
#include <string>

#include "pagepool/hash_table.hpp"

namespace pagepool {

/// What a copy's client takes over from the client that the first handle had.
struct Ancestry {
  /// While one lives, each client that its thread connects has that job and attempt, whatever its options and
  /// environment say, and is fenced with the origin. With null, it has its own.
  class Imposed {
   public:
    explicit Imposed(const Ancestry* ancestry);
    ~Imposed();
    Imposed(const Imposed&) = delete;
    Imposed& operator=(const Imposed&) = delete;

    [[nodiscard]] static const Ancestry* current();

   private:
    const Ancestry* outer_;
  };

  [[nodiscard]] static Ancestry of(const Client& client);
  // The table must have a region of its own.
  [[nodiscard]] static Ancestry of(const HashTable& table);
  [[nodiscard]] static uint32_t region_of(const HashTable& table);

  uint64_t origin = 0;  ///< As Client::id().
  std::string job;
  uint64_t attempt = 0;
};

}  // namespace pagepool
