#include <fcntl.h>
#include <sys/stat.h>

#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct Commands : Saved {
  /// Runs `get` into a pipe, and writes a page while the pipe holds it up.
  Finished get_during_a_write(const Words& options) {
    const std::string pipe = scratch / ("pipe" + std::to_string(options.size()));
    EXPECT_EQ(mkfifo(pipe.c_str(), 0600), 0);
    Words words{"get", "table", pipe};
    words.insert(words.end(), options.begin(), options.end());
    Child get(pool.command(words));
    const Descriptor end = open_file(pipe, O_RDONLY);
    Page page;
    EXPECT_EQ(read_fully(end, page, pipe), kPageSize);
    change(0);
    while (read_fully(end, page, pipe) > 0) {
    }
    return get.wait();
  }

  std::string raw() { return pool.run({"get", "table", "-"}).out; }

  std::string file = scratch / "raw";
};

TEST_F(Commands, SaveVerifyAndRestoreInParts) {
  EXPECT_THAT(pool.run({"checkpoint", "table", folder, "--part", "1/2"}).out,
              testing::HasSubstr("not complete"));
  EXPECT_EQ(pool.json({"checkpoint", "table", folder, "--part", "2/2"}).at("complete"), true);
  EXPECT_THAT(run_pagepool({"checkpoint", "--verify", folder}).out, testing::HasSubstr("is whole"));
  EXPECT_EQ(pool.json({"restore", folder, "copy"}).at("written"), 1000);
  EXPECT_EQ(contents_of("copy"), original);
}

TEST_F(Commands, BadArgumentsAreNamed) {
  write_text(file, "a file");
  EXPECT_TRUE(fails_with(pool.run({"checkpoint", "table"}), Exit::kUsage, "DIR"));
  EXPECT_TRUE(fails_with(pool.run({"checkpoint", "table", folder, "--part", "2"}), Exit::kUsage, "like 3/8"));
  EXPECT_TRUE(fails_with(pool.run({"checkpoint", "table", folder, "--part", "0/2"}), Exit::kUsage, "from 1"));
  EXPECT_TRUE(
      fails_with(pool.run({"checkpoint", "table", folder, "--part", "1/5000"}), Exit::kUsage, "4096"));
  EXPECT_TRUE(fails_with(pool.run({"checkpoint", "tabel", folder}), Exit::kFailed, "tabel"));
  EXPECT_TRUE(fails_with(pool.run({"checkpoint", "table", file}), Exit::kUsage, "Not a directory"));
  EXPECT_TRUE(fails_with(pool.run({"restore", folder, "copy"}), Exit::kUsage, "pagepool-manifest"));
  EXPECT_FALSE(fs::exists(folder));
}

TEST_F(Commands, GetFailsAfterAWriteUnlessThatIsAllowed) {
  EXPECT_TRUE(fails_with(get_during_a_write({}), Exit::kFailed, "was written while"));
  EXPECT_EQ(get_during_a_write({"--allow-writes"}).code, 0);
}

TEST_F(Commands, GetGivesRawPagesWithHolesAndPutLoadsThem) {
  std::string expected(region.pages * kPageSize, '\0');
  for (const auto& [page, facts] : original)
    std::memcpy(&expected[page * kPageSize], page_of_words(page + 1).data(), kPageSize);
  pool.json({"get", "table", file});
  EXPECT_TRUE(file_contents(file) == expected);
  EXPECT_TRUE(raw() == expected);
  change(0);
  pool.json({"put", "table", file});
  EXPECT_TRUE(raw() == expected);
}

TEST_F(Commands, PutOfAShortFileAsksWhatIsToBecomeOfTheTail) {
  const std::string before = raw();
  const std::string text = random_text(kPageSize + 1);
  const std::string head = text + std::string(kPageSize - 1, '\0');
  write_text(file, text);
  EXPECT_TRUE(
      fails_with(pool.run({"put", "table", file}), Exit::kFailed, "from page 3 on. Nothing was copied"));
  EXPECT_EQ(contents_of("table"), original);
  // The length of a stream is known only at its end.
  EXPECT_TRUE(fails_with(pool.run({"put", "table", "-"}), Exit::kFailed, "--tail"));

  pool.json({"put", "table", file, "--tail", "keep"});
  EXPECT_TRUE(raw() == head + before.substr(head.size()));
  pool.json({"put", "table", file, "--tail", "zero"});
  EXPECT_TRUE(raw() == head + std::string(before.size() - head.size(), '\0'));
  pool.json({"put", "table", file});
}

}  // namespace
}  // namespace pagepool
