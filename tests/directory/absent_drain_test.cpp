#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using DrainOfAnAbsentee = Stage;

TEST_F(DrainOfAnAbsentee, LetsItTakeBackWhatHasNoOtherPlace) {
  start(0);
  for (const std::string name : {"a0", "b0", "b1"}) add_server(name, {.zone = name.substr(0, 1)});
  run_for(2s);
  ASSERT_EQ(create("r", 1024).status, Status::ok);
  ASSERT_EQ(status()["pages_in_one_zone"], 0);
  add_server("a1", {.capacity_pages = 1, .zone = "a"});
  run_for(2s);
  set_state("a0", FakeShard::State::kPaused);
  run_until([&] { return server("a0").members.empty(); });
  run_for(2s);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "a0"}, {"use_reserve", true}})["ok"], true);
  run_for(2s);
  ASSERT_EQ(status()["every_page_has_two_copies"], false);

  set_state("a0", FakeShard::State::kRunning);
  run_for(5s);
  EXPECT_EQ(status()["every_page_has_two_copies"], true);
  EXPECT_EQ(status()["pages_in_one_zone"], 0);
  EXPECT_THAT(status_of("a0")["drain"]["blocked"].dump(), testing::HasSubstr("--allow-same-zone"));
}

}  // namespace
}  // namespace pagepool
