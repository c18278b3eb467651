#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

class AServerWithAnotherFile : public testing::Test {
 protected:
  Words command(const std::function<void(Config&)>& change) {
    Config config = load_config(pool.config());
    change(config);
    const std::string file = pool.dir() / "other.toml";
    write_text(file, format_config(config));
    return pagepool_command({"server", "--config", file, "--name", "odd", "--zone", "odd", "--memory",
                             "128MiB", "--shards", "1", "--listen", next_address(ports)});
  }
  Finished start(const std::function<void(Config&)>& change) { return Child(command(change)).wait(); }

  LocalPool pool{{"--servers", "2", "--memory", "128MiB"}};
  PortReservation ports{5};
};

TEST_F(AServerWithAnotherFile, IsRefusedIfThatIsUnsafe) {
  EXPECT_THAT(start([](Config& own) { own.credentials.keys[raw(Role::kClient)] = random_value<Key>(); }),
              FailsWith(1, "its host key is not the directory's"));
  EXPECT_THAT(start([](Config& own) { own.settings.read_lease = 1s; }),
              FailsWith(1, "its file has read_lease 1s where the pool's is 25ms"));
  EXPECT_THAT(start([](Config& own) { own.settings.host_lease *= 2; }), FailsWith(1, "host_lease 10s"));
  EXPECT_THAT(start([](Config& own) { own.settings.clock_drift_percent = 1; }),
              FailsWith(1, "clock_drift_percent 1 where the pool's is 10"));
  EXPECT_EQ(server_in(pool, "odd"), nullptr);
  EXPECT_THAT(pool.run({"events", "--kind", "server_refused"}).out, testing::HasSubstr("odd cannot join"));
}

TEST_F(AServerWithAnotherFile, OtherwiseGoesByThePoolsSettingsAndTheEventSaysWhatDiffers) {
  const Child server(
      command([](Config& own) { own.settings.silence = 2 * (own.settings.heartbeat = 1min); }));
  ASSERT_TRUE(eventually([&] { return server_in(pool, "odd") != nullptr; })) << server.err();
  EXPECT_THAT(pool.run({"events"}).out,
              testing::HasSubstr("odd is joining; its file has heartbeat 1min where"));
  // With its file's heartbeat it would be evicted within a second.
  pool.json({"bench", "--region", "trial", "--size", "8MiB", "--duration", "2s", "--rate", "200"});
  EXPECT_EQ(pool.status().at("evictions"), 0);
}

}  // namespace
}  // namespace pagepool
