#include <filesystem>
#include <numeric>

#include "tests/client/connected.h"

namespace pagepool {
namespace {

using Growth = Connected;

TEST_F(Growth, BytesAcrossTheOldEndAreWrittenByAClientThatWasNotTold) {
  EXPECT_EQ(pool.json({"region", "grow", "table", "--size", "4MiB"}).at("pages"), 2 * kPages);
  EXPECT_EQ(pool.json({"region", "grow", "table", "--size", "3MiB"}).at("pages"), 2 * kPages);
  std::vector<uint8_t> written(3 * kPageSize);
  std::iota(written.begin(), written.end(), 1);
  const uint64_t offset = kPages * kPageSize - 5000;
  auto writes = Request::write_bytes(region, offset, std::as_bytes(std::span(written)));
  ASSERT_TRUE(client.run(writes));

  std::vector<uint8_t> found(written.size() + 2, 9);
  auto reads = Request::read_bytes(region, offset - 1, std::as_writable_bytes(std::span(found)));
  ASSERT_TRUE(client.run(reads));
  written.insert(written.begin(), 0);
  written.push_back(0);
  EXPECT_EQ(found, written);

  EXPECT_EQ(thrown_by([&] { client.grow(region, uint64_t{1} << 32U); }), Status::no_space);
  EXPECT_EQ(client.read(region, 2 * kPages, buffer).status, Status::out_of_range);
}

TEST_F(Growth, ACheckpointHasThePagesThatAnotherClientAdded) {
  const std::string folder = std::filesystem::path(pool.config()).replace_filename("saved");
  client.checkpoint("table", folder);
  Client other(patient());
  const Region grown = other.grow(other.open_region("table"), 2 * kPages);
  ASSERT_TRUE(other.write(grown, kPages, page_of_words(7)).ok());

  EXPECT_EQ(client.checkpoint("table", folder).pages, 2 * kPages);
  client.restore(folder, "copy");
  ASSERT_TRUE(client.read(client.open_region("copy"), kPages, buffer).ok());
  EXPECT_EQ(buffer, page_of_words(7));
  EXPECT_EQ(client.count_written(region), 1);
}

TEST_F(Growth, ASaveHasTheSizeAtItsCutAndWithNoSnapshotFailsIfThatChanges) {
  const std::string folder = pool.dir() / "saved";
  ASSERT_TRUE(client.write(region, 0, buffer).ok());
  Client other(patient());
  uint64_t pages = 2 * kPages;
  CheckpointOptions growing{.progress = [&](uint64_t /*done*/, uint64_t /*total*/) {
    other.grow(other.open_region("table"), pages);
  }};
  EXPECT_EQ(client.checkpoint("table", folder, growing).pages, kPages);

  pages = 3 * kPages;
  client.checkpoint("table", folder, {1, 2});
  growing.part = growing.parts = 2;
  EXPECT_EQ(thrown_by([&] { client.checkpoint("table", folder, growing); }), Status::conflict);
  EXPECT_EQ(client.checkpoint("table", folder).pages, 3 * kPages);
}

TEST_F(Growth, GetAndPutSeeAGrowthThatComesWhileTheyCopy) {
  // A pipe holds far less than a mebibyte, so each command is at work when the region grows.
  const auto shell = [&](const std::string& script) {
    Words words{"bash", "-o", "pipefail", "-c",
                R"(words=("$@"); pp() { "$0" "$@" "${words[@]}"; }; )" + script};
    std::ranges::copy(pool.command({}), std::back_inserter(words));
    return Child(words).wait();
  };
  EXPECT_THAT(shell("pp get table - | (head -c 1; pp region grow table --size 4MiB; cat) >/dev/null").err,
              testing::HasSubstr("not of one moment"));
  EXPECT_THAT(shell("(head -c 1M /dev/zero; pp region grow table --size 6MiB >&2;"
                    " (head -c 5M /dev/zero; echo) | pp put table - >&2) | pp put table -")
                  .err,
              testing::HasSubstr("has data past the file's 1048576 bytes"));
}

}  // namespace
}  // namespace pagepool
