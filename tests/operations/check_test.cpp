// `status --check` passes only on fresh evidence from everyone concerned.
#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

/// So that its end brings no election, which would outlast a survey.
std::string member_that_does_not_lead(const LocalPool& pool) {
  const auto has_led = [&](const std::string& member) {
    return pool.log(member).find("became leader") != std::string::npos;
  };
  return has_led("etcd2") ? "etcd1" : "etcd2";
}

TEST(Check, TakesNoSurveyFromBeforeItBegan) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string member = member_that_does_not_lead(pool);
  ASSERT_EQ(pool.run({"status", "--check"}).code, 0);
  pool.signal(member, SIGKILL);
  EXPECT_NE(pool.run({"status", "--check"}).code, 0);
}

TEST(Check, CountsAVoterThatTheLeadersFileLacks) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  pool.signal("d2", SIGTERM);
  ASSERT_TRUE(exits(pool, "d2"));
  const std::string whole = file_contents(pool.config());
  Config config = load_config(pool.config());
  config.directories.pop_back();
  write_text(pool.config(), format_config(config));
  EXPECT_EQ(pool.json({"status", "--check"}).at("directories").size(), 3);

  pool.signal("etcd2", SIGKILL);
  Finished check;
  ASSERT_TRUE(eventually([&] { return (check = pool.run({"status", "--check"})).code != 3; }));
  EXPECT_EQ(check.code, 1);
  EXPECT_THAT(check.out, testing::ContainsRegex("\nd2 +- +not in the leader's file +down"));
  write_text(pool.config(), whole);
}

}  // namespace
}  // namespace pagepool
