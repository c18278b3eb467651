// A client of a real pool, with one region.
#pragma once

#include <gmock/gmock.h>

#include <array>
#include <cstring>

#include "base/time.h"
#include "pagepool/pagepool.hpp"
#include "tests/support/local_pool.h"

namespace pagepool {

using Page = std::array<std::byte, kPageSize>;

/// A page that is `word` throughout.
inline Page page_of_words(uint64_t word) {
  std::array<uint64_t, kPageSize / sizeof word> words{};
  words.fill(word);
  return std::bit_cast<Page>(words);
}

/// The status of the Error that `call` throws, or `ok`.
template <typename Call>
Status thrown_by(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error.status();
  }
  return Status::ok;
}

class Connected : public testing::Test {
 protected:
  static constexpr uint64_t kPages = 512;

  /// With a timeout that a slow machine does not reach.
  [[nodiscard]] Options patient(std::shared_ptr<Context> context = {}) const {
    return {.config = pool.config(), .timeout = 30s, .max_in_flight = 16, .context = std::move(context)};
  }

  LocalPool pool;
  std::shared_ptr<Context> context = std::make_shared<Context>();
  Client client{patient(context)};
  Region region = client.create_region("table", kPages);
  Page buffer{};
};

}  // namespace pagepool
