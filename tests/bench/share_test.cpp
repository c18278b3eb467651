#include "tools/benchmarks/peers/share.h"

#include <gmock/gmock.h>

#include "tests/bench/flawed_store.h"

namespace pagepool::peers {
namespace {

using bench::Contents;
using bench::Flaw;
using bench::FlawedStore;

constexpr uint64_t kPagesOfTenColumns = 10 * Share::kRows;

/// Returns the page's version.
uint64_t write_through(bench::Backend& store, uint64_t page) {
  const Contents contents{};
  Request request{
      .operation = Operation::write, .page = page, .from = reinterpret_cast<const std::byte*>(&contents)};
  const auto clients = store.connect({0, 1});
  clients->submit(0, request);
  for (std::vector<Request*> done; done.empty();) clients->poll(0ns, done);
  EXPECT_EQ(request.page, page);
  return request.version;
}

TEST(Share, NeighboursWriteEveryPageOnceBetweenThem) {
  FlawedStore store(kPagesOfTenColumns, true, Flaw::kNone);
  for (const auto& [from, to] : {std::pair{0.0, 0.17}, {0.17, 0.55}, {0.55, 1.0}}) {
    Share share(store, from, to);
    for (uint64_t page = 0; page < share.pages(); ++page) ASSERT_EQ(write_through(share, page), 1);
  }
  for (uint64_t page = 0; page < store.pages(); ++page) ASSERT_EQ(write_through(store, page), 2);
}

TEST(Share, ItsFirstPagesLieAllOverTheStore) {
  FlawedStore store(kPagesOfTenColumns, true, Flaw::kNone);
  Share share(store, 0, 1);
  write_through(share, Share::kRows - 1);
  EXPECT_EQ(write_through(store, kPagesOfTenColumns - 10), 2);
}

TEST(Share, OneWithNoPagesIsRefused) {
  FlawedStore store(kPagesOfTenColumns, true, Flaw::kNone);
  EXPECT_THROW(Share(store, 0.11, 0.12), std::invalid_argument);
  EXPECT_THROW(Share(store, 0.5, 1.5), std::invalid_argument);
}

}  // namespace
}  // namespace pagepool::peers
