// The commands, while strace kills them or fails a call at each step in turn.
#include <fmt/core.h>

#include <csignal>
#include <fstream>

#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct Interruptions : Saved {
  Interruptions() : Saved(450, {"--shards", "1"}) {}  // Two blocks.

  Finished traced(const Words& options, const Words& command) {
    // LeakSanitizer cannot run under a tracer.
    Words words{"strace", "-o", trace, "-E", "LSAN_OPTIONS=detect_leaks=0"};
    words.insert(words.end(), options.begin(), options.end());
    std::ranges::copy(pool.command(command), std::back_inserter(words));
    return Child(words).wait();
  }

  /// Strikes the first of the main thread's calls to `name`, then the second, and so on until there are no
  /// more. `check` runs after each strike.
  void strike_each(const std::string& name, const std::string& how, const Words& command,
                   const std::function<void(const Finished&)>& check) {
    for (int step = 1; !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("{} at {} number {}", how, name, step));
      const Finished result =
          traced({"-e", name, "-e", fmt::format("inject={}:{}:when={}", name, how, step)}, command);
      check(result);
      const std::string log = file_contents(trace);
      if (log.find("INJECTED") != std::string::npos || log.find("killed by") != std::string::npos) continue;
      EXPECT_EQ(result.code, 0) << result.err;
      EXPECT_GT(step, 1) << "nothing was struck";
      return;
    }
  }

  /// After each strike the folder holds the last checkpoint or the new one, and a second run finishes.
  void strike_checkpoint(const Words& calls, const std::string& how, const std::string& part) {
    Contents last = original;
    const auto prepare = [&] {
      change(0);
      if (part == "2/2") save(1, 2);
    };
    save();
    prepare();
    const Words command{"checkpoint", "table", folder, "--part", part};
    for (const std::string& name : calls) {
      strike_each(name, how, command, [&](const Finished& result) {
        const Contents now = contents_of("table");
        const Contents found = restored();
        EXPECT_TRUE(found == now || (found == last && result.code != 0));
        if (name == "fsync" && file_contents(trace).find("INJECTED") != std::string::npos) {
          EXPECT_TRUE(fails_with(result, Exit::kUsage, "Input/output error"));
        }
        if (found != now) {
          EXPECT_EQ(pool.json(command).at("complete"), true);
          EXPECT_EQ(restored(), now);
          EXPECT_EQ(files().size(), part == "2/2" ? 3U : 2U);
        }
        last = now;
        prepare();
      });
    }
  }

  // Each has another name on some processors.
  const Words kSteps{"flock", "/^mkdir", "ftruncate", "fallocate",          "/^clone",
                     "write", "fsync",   "/^rename",  "/^(unlinkat|rmdir)$"};
  std::string trace = scratch / "trace";
};

TEST_F(Interruptions, AKillAtEachStepOfACheckpointLeavesAWholeOne) {
  strike_checkpoint(kSteps, "signal=KILL", "1/1");
}

TEST_F(Interruptions, AKillAtEachStepOfTheLastPartLeavesAWholeOne) {
  strike_checkpoint({"write", "fsync", "/^rename"}, "signal=KILL", "2/2");
}

TEST_F(Interruptions, NoFailedSyncOrRenameIsOverlooked) {
  strike_checkpoint({"fsync", "/^rename"}, "error=EIO", "1/1");
}

TEST_F(Interruptions, AFailedWriteOnAnotherThreadIsNotOverlooked) {
  save();
  change(0);
  const Words command{"checkpoint", "table", folder};
  const Finished result = traced({"-f", "-e", "pwrite64", "-e", "inject=pwrite64:error=EIO"}, command);
  EXPECT_TRUE(fails_with(result, Exit::kUsage, "1.pages: Input/output error"));
  EXPECT_EQ(restored(), original);
  EXPECT_EQ(pool.json(command).at("complete"), true);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Interruptions, AKillAtEachStepOfARestoreLeavesAllOrNothing) {
  save();
  for (const char* name : {"/^clone", "/^send"}) {
    strike_each(name, "signal=KILL", {"restore", folder, "copy"}, [&](const Finished& result) {
      if (result.code == 0 || can_open("copy")) {
        EXPECT_EQ(contents_of("copy"), original);
      }
      EXPECT_EQ(restored(), original);
    });
  }
}

// Few file systems would show a missing sync of a folder, even when the power fails.
TEST_F(Interruptions, EverythingIsSyncedBeforeTheManifestNamesItAndThatBeforeTheLastOneGoes) {
  const auto expect_order = [&](const Words& command, const Words& steps) {
    ASSERT_EQ(traced({"-y", "-e", "/^(fsync|rename|unlinkat|rmdir|mkdir)"}, command).code, 0);
    std::ifstream log(trace);
    auto step = steps.begin();
    for (std::string line; step != steps.end() && std::getline(log, line);) {
      if (testing::Value(line, testing::ContainsRegex(*step))) ++step;
    }
    EXPECT_TRUE(step == steps.end()) << "no " << *step << " in its place in\n" << file_contents(trace);
  };
  const Words command{"checkpoint", "table", folder};
  expect_order(command, {"mkdir.*/saved\"", "fsync.*/my job>", "mkdir.*/pagepool-", "fsync.*/saved>"});
  expect_order(command, {"fsync.*/1.pages>", "fsync.*/pagepool-[0-9a-f]+>", "fsync.*unfinished.partial",
                         "rename.*/pagepool-manifest\"", "fsync.*/saved>", "unlinkat.*1.pages"});
  expect_order({"get", "table", folder + "/raw"},
               {"fsync.*/raw.partial", "rename.*/raw\"", "fsync.*/saved>"});
}

TEST_F(Interruptions, AFullDiskLeavesTheLastOneAndTheRestFollowsOnceThereIsRoom) {
  fs::create_directories(folder);
  Words words{"unshare", "--map-root-user", "--mount", "sh", "-exc", R"(
      disk=$1 kept=$2 program=$3 && shift 3
      mount -t tmpfs -o size=2m full "$disk"
      "$program" checkpoint table "$disk" "$@"
      "$program" checkpoint table "$disk" "$@" && exit 9
      "$program" get table "$disk/raw" "$@" && exit 9
      "$program" checkpoint --verify "$disk"
      mount -o remount,size=3m full "$disk"
      "$program" checkpoint table "$disk" "$@"
      cp -r "$disk" "$kept")", "sh", folder, scratch / "kept"};
  std::ranges::copy(pool.command({}), std::back_inserter(words));
  const Finished result = Child(words).wait();
  ASSERT_EQ(result.code, 0) << result.err;
  EXPECT_THAT(result.err, testing::HasSubstr("1.pages: No space left on device"));
  folder = scratch / "kept";
  EXPECT_EQ(files().size(), 2U);
  EXPECT_EQ(restored(), original);
}

TEST_F(Interruptions, GetLeavesNoPartialFileOnASignal) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "TSan holds a signal back from its handler, here until the whole file is in place";
#endif
  fs::create_directories(folder);
  for (const char* how : {"signal=TERM", "signal=INT", "signal=HUP"}) {
    write_text(folder + "/raw", "old");
    const Finished result =
        traced({"-e", fmt::format("inject=fsync:{}:when=1", how)}, {"get", "table", folder + "/raw"});
    EXPECT_GT(result.code, 128);
    EXPECT_EQ(files().size(), 1U);
    EXPECT_EQ(file_contents(folder + "/raw"), "old");
  }
}

}  // namespace
}  // namespace pagepool
