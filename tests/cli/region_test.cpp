#include <csignal>

#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

/// Three servers, and a region "data" that holds a file which ends in the middle of a page.
struct Regions : testing::Test {
  static constexpr size_t kRegionSize = size_t{24} << 20U;

  Regions() {
    write_text(in, contents);
    pool.json({"region", "create", "data", "--size", std::to_string(kRegionSize)});
    pool.json({"put", "data", in, "--tail", "zero"});
  }

  void expect_unchanged() const {
    pool.json({"get", "data", out});
    EXPECT_TRUE(file_contents(out) == contents + std::string(kRegionSize - contents.size(), '\0'));
    EXPECT_EQ(pool.json({"region", "list"}).at("regions").size(), 1);
  }

  LocalPool pool{{"--servers", "3", "--memory", "64MiB", "--directories", "1"}};
  TemporaryFolder files;
  std::string in = files / "my input";
  std::string out = files / "out";
  std::string contents = random_text((size_t{9} << 20U) + 123);
};

TEST_F(Regions, AFileComesBackAfterItsServerIsDrainedAndKilled) {
  expect_unchanged();
  const std::string server = pool.json({"locate", "data", "0"}).at("primary");
  pool.json({"drain", server, "--wait"});
  pool.signal(server, SIGKILL);
  expect_unchanged();
  EXPECT_TRUE(pool.run({"get", "data", "-", "--size", std::to_string(contents.size())}).out == contents);
}

TEST_F(Regions, ANameDoesNotActOnTheTerminal) {
  const std::string name = "r\u009b2J";
  const std::string shown = "r\\u009b2J";
  EXPECT_THAT(pool.run({"region", "create", name, "--size", "4KiB"}).out, testing::HasSubstr(shown));
  EXPECT_THAT(pool.run({"region", "create", name, "--size", "8KiB"}).err, testing::HasSubstr(shown));
  for (const Words& words : {Words{"region", "list"}, Words{"region", "list", "--json"}, Words{"events"}})
    EXPECT_THAT(pool.run(words).out, testing::HasSubstr(shown));
  EXPECT_TRUE(eventually([&] { return pool.log("d0").find(shown) != std::string::npos; }));
  EXPECT_THAT(pool.log("d0"), testing::Not(testing::HasSubstr(name)));
}

TEST_F(Regions, ANewRegionShowsNothingOfADroppedOne) {
  pool.json({"region", "drop", "data"});
  EXPECT_TRUE(pool.json({"region", "list"}).at("regions").empty());
  EXPECT_EQ(pool.json({"region", "create", "data", "--size", "1MB"}).at("pages"), 245);
  EXPECT_TRUE(pool.run({"get", "data", "-"}).out == std::string(245 * kPageSize, '\0'));
}

TEST_F(Regions, BadInputNamesItsCauseAndChangesNothing) {
  write_text(files / "large", std::string(kRegionSize + 1, 'x'));
  EXPECT_TRUE(fails_with(pool.run({"put", "data", files / "large"}), Exit::kFailed, "larger than"));
  EXPECT_TRUE(fails_with(pool.run({"put", "data", files / "none"}), Exit::kUsage, "No such file"));
  EXPECT_TRUE(fails_with(pool.run({"put", "data", files.path()}), Exit::kUsage, "Is a directory"));
  EXPECT_TRUE(fails_with(pool.run({"put", "dta", in}), Exit::kFailed, "dta"));
  EXPECT_TRUE(fails_with(pool.run({"get", "dta", in}), Exit::kFailed, "dta"));
  EXPECT_TRUE(fails_with(pool.run({"region", "drop", "dta"}), Exit::kFailed, "dta"));
  EXPECT_TRUE(fails_with(pool.run({"region", "create", "data", "--size", "4096"}), Exit::kFailed, "exists"));
  EXPECT_TRUE(fails_with(pool.run({"region", "create", "huge", "--size", "1GiB"}), Exit::kFailed,
                         "more would be needed"));
  EXPECT_TRUE(fails_with(pool.run({"locate", "data", "6144"}), Exit::kUsage, "page 6144 is out of range"));
  EXPECT_TRUE(file_contents(in) == contents);
  expect_unchanged();
}

TEST_F(Regions, ADrainThatWillNotFitIsRefused) {
  pool.json({"drain", "s0", "--wait"});
  EXPECT_TRUE(fails_with(pool.run({"drain", "s1", "--wait"}), Exit::kFailed, "s1"));
  EXPECT_EQ(pool.status().at("servers").at(1).at("state"), "up");
  expect_unchanged();
}

TEST_F(Regions, AWrongKeyIsDenied) {
  Config wrong = load_config(pool.config());
  wrong.credentials.keys = generate_credentials().keys;
  write_text(files / "wrong.toml", format_config(wrong));
  for (Words words : {Words{"region", "drop", "data"}, Words{"drain", "s0"}}) {
    words.insert(words.end(), {"--config", files / "wrong.toml"});
    EXPECT_TRUE(fails_with(run_pagepool(words), Exit::kDenied, "key"));
  }
  expect_unchanged();
}

TEST_F(Regions, AGetThatFailsLeavesTheOldFile) {
  write_text(out, "the last checkpoint");
  pool.signal("s0", SIGSTOP);
  pool.signal("s1", SIGSTOP);
  EXPECT_TRUE(fails_with(pool.run({"get", "data", out, "--timeout", "500ms"}), Exit::kUnavailable,
                         "cannot read page"));
  EXPECT_EQ(file_contents(out), "the last checkpoint");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(files.path()), {}), 2);
}

}  // namespace
}  // namespace pagepool
