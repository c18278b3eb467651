// The commands, while strace kills them or fails a call at each step in turn.
#include <csignal>
#include <fstream>
#include <future>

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

  /// Runs a save that `options` stop once, and calls `meanwhile` then.
  void pause_a_save(Words options, const std::function<void()>& meanwhile) {
    fs::remove(trace);
    options.emplace_back("-f");
    auto paused = std::async(std::launch::async, [&] {
      return traced(options, {"checkpoint", "table", folder});
    });
    while (!fs::exists(trace) || file_contents(trace).find("stopped by") == std::string::npos) {
      ASSERT_EQ(paused.wait_for(5ms), std::future_status::timeout);
    }
    const pid_t saver = std::stoi(file_contents(trace));
    EXPECT_NO_THROW(meanwhile());
    kill(saver, SIGCONT);
  }

  /// Every read of `file` fails, but not those of a new file under its name.
  Finished with_bad_sectors(const fs::path& file, const Words& command) {
    const fs::path bad = scratch / "bad";
    if (!fs::is_symlink(file)) {
      fs::rename(file, bad);
      fs::create_symlink(bad, file);
    }
    const Finished result = traced({"-f", "-P", bad, "-e", "inject=read,pread64:error=EIO"}, command);
    EXPECT_THAT(file_contents(trace), testing::HasSubstr("INJECTED"));
    return result;
  }

  /// Strikes the first of the main thread's calls to `name`, then the second, and so on until there are no
  /// more. `check` runs after each strike.
  void strike_each(const std::string& name, const std::string& how, const Words& command,
                   const std::function<void(const Finished&)>& check) {
    for (int step = 1; !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("{} at {} number {}", how, name, step));
      const Finished result =
          traced({"-e", name, "-e", fmt::format("inject={}:{}:when={}", name, how, step)}, command);
      const std::string log = file_contents(trace);  // `check` may trace too.
      check(result);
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
  const Words kSteps{"/^mkdir", "fallocate", "/^clone", "write", "fsync", "/^rename", "/^(unlinkat|rmdir)$"};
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

TEST_F(Interruptions, NothingIsPublishedWhileAnotherSaveStillCould) {
  save();
  change(0);
  std::filesystem::create_directory(std::filesystem::path(folder) / "pagepool-commit-0000000000000001");
  const Words command{"checkpoint", "table", folder};
  const Finished result =
      traced({"-e", "rmdir,unlinkat", "-e", "inject=rmdir,unlinkat:error=EBUSY"}, command);
  EXPECT_NE(result.code, 0);
  EXPECT_THAT(result.err, testing::HasSubstr("another save may be finishing"));
  EXPECT_EQ(restored(), original);
  EXPECT_EQ(pool.json(command).at("complete"), true);
}

TEST_F(Interruptions, AFailedWriteOnAnotherThreadIsNotOverlooked) {
  save();
  change(0);
  const Words command{"checkpoint", "table", folder};
  const Finished result = traced({"-f", "-e", "pwrite64", "-e", "inject=pwrite64:error=EIO"}, command);
  EXPECT_TRUE(fails_with(result, Exit::kUsage, "Input/output error"));
  EXPECT_THAT(result.err, testing::HasSubstr("1.saved"));
  EXPECT_EQ(restored(), original);
  EXPECT_EQ(pool.json(command).at("complete"), true);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Interruptions, AFileWithABadSectorIsSavedAgain) {
  save(1, 2);
  EXPECT_EQ(with_bad_sectors(files().front(), {"checkpoint", "table", folder, "--part", "2/2"}).code, 0);
  EXPECT_EQ(restored(), original);
}

TEST_F(Interruptions, AManifestWithABadSectorIsReplacedOnlyOnPurpose) {
  save();
  change(0);
  const fs::path manifest = files().back();
  EXPECT_EQ(with_bad_sectors(manifest, {"restore", folder, "by-spare"}).code, 0);
  EXPECT_EQ(contents_of("by-spare"), original);
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (entry.is_directory()) fs::remove(spare_in(entry));
  }
  EXPECT_TRUE(
      fails_with(with_bad_sectors(manifest, {"checkpoint", "table", folder}), Exit::kUsage, "--replace"));
  EXPECT_EQ(restored(), original);
  EXPECT_EQ(with_bad_sectors(manifest, {"checkpoint", "table", folder, "--replace"}).code, 0);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Interruptions, AFileSystemNeedOfferNoLocksNoSyncOfFoldersAndNoReservations) {
  const Words command{"checkpoint", "table", folder};
  EXPECT_EQ(traced({"-f", "-e", "inject=flock,fallocate:error=ENOSYS"}, command).code, 0);
  change(0);
  EXPECT_EQ(traced({"-P", folder, "-e", "inject=fsync:error=EINVAL"}, command).code, 0);
  EXPECT_THAT(file_contents(trace), testing::HasSubstr("INJECTED"));
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Interruptions, OnlyWholeBlocksGoPastTheCacheSinceSectorsMayBeLarge) {
  for (const Words& command : {Words{"checkpoint", "table", folder}, Words{"restore", folder, "copy"}}) {
    ASSERT_EQ(traced({"-f", "-e", "fcntl,pread64,pwrite64", "-e", "raw=pread64,pwrite64"}, command).code, 0);
    std::ifstream log(trace);
    int direct = -1;
    for (std::string line; std::getline(log, line);) {
      if (line.find("O_DIRECT") != std::string::npos) direct = std::stoi(line.substr(line.find('(') + 1));
      // A read's line ends early, and has no size, if another thread's call comes in between.
      if (testing::Value(line, testing::ContainsRegex(fmt::format("64.{:#x}, .*, ", direct)))) {
        EXPECT_THAT(line, testing::ContainsRegex(", 0x100000, (0|0x[0-9a-f]+00000)[ )]"));
      }
    }
    EXPECT_NE(direct, -1);
  }
}

// As on a mount that remembers that the manifest was missing, or that does not list it yet.
TEST_F(Interruptions, AManifestThatSeemsToBeMissingCostsNoPages) {
  save();
  change(0);
  const Words command{"checkpoint", "table", folder, "--part", "1/2", "--timeout", "300ms"};
  traced({"-P", folder + "/pagepool-manifest", "-e", "inject=/^(f?access|open):error=ENOENT"}, command);
  EXPECT_THAT(file_contents(trace), testing::HasSubstr("INJECTED"));
  EXPECT_EQ(restored(), original);

  fs::rename(folder + "/pagepool-manifest", scratch / "hidden");
  save(1, 2);
  fs::rename(scratch / "hidden", folder + "/pagepool-manifest");
  EXPECT_EQ(restored(), original);
}

TEST_F(Interruptions, ASaveThatIsPausedAtAnyRenameCannotUndoALaterOne) {
  save();
  for (int step = 1; step <= 6; ++step) {
    change(0);
    pause_a_save({"-e", "/^rename", "-e", fmt::format("inject=/^rename:signal=STOP:when={}", step)}, [&] {
      change(0);
      EXPECT_EQ(thrown_by([&] { save(); }), Status::ok);
    });
    EXPECT_EQ(restored(), contents_of("table")) << "step " << step;
  }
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
  change(0);
  expect_order(command, {"fsync.*/1.saved.partial", "rename.*/1.saved\"", "fsync.*manifest.partial",
                         "rename.*/1.pages\"", "rename.*/manifest\"", "fsync.*/pagepool-[0-9a-f]+>",
                         "rename.*/saved/pagepool-manifest\"", "fsync.*/saved>",
                         "rename.*/saved/pagepool-[0-9a-f]+\"", "unlinkat.*1.pages"});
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
  EXPECT_THAT(result.err, testing::HasSubstr("No space left on device"));
  EXPECT_THAT(result.err, testing::HasSubstr("1.pages"));
  folder = scratch / "kept";
  EXPECT_EQ(files().size(), 2U);
  EXPECT_EQ(restored(), original);
}

TEST_F(Interruptions, ASaveFirstRemovesTheOldFilesThatAKilledOneWasRemoving) {
  save();
  change(0);
  // This leaves what a kill there does. A kill would strike TSan, which removes a file as a program starts.
  traced({"-e", "inject=unlinkat:error=EBUSY"}, {"checkpoint", "table", folder});
  const auto copies = [&] { return std::ranges::count(files(), "1.pages", &fs::path::filename); };
  ASSERT_EQ(copies(), 2);
  change(0);
  EXPECT_TRUE(client.checkpoint("table", folder, after(1, [&] { EXPECT_EQ(copies(), 1); })).complete);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Interruptions, AfterAKillAtAnyRenameTheNextSaveNeedsRoomOnlyForTwo) {
  save();
  change(0);
  const auto copies = [&] { return std::ranges::count(files(), "1.pages", &fs::path::filename); };
  strike_each("/^rename", "signal=KILL", {"checkpoint", "table", folder}, [&](const Finished& /*result*/) {
    const Contents kept = restored();
    change(0);
    EXPECT_THROW(client.checkpoint("table", folder, after(1, [] { throw Interruption{}; })), Interruption);
    EXPECT_EQ(copies(), 1);
    EXPECT_EQ(restored(), kept);
    save();
    change(0);
  });
}

TEST_F(Interruptions, AZeroedManifestCostsNothingAfterAKillAtAnyRename) {
  save();
  change(0);
  strike_each("/^rename", "signal=KILL", {"checkpoint", "table", folder}, [&](const Finished& /*result*/) {
    const Contents kept = restored();
    fs::resize_file(folder + "/pagepool-manifest", 0);
    EXPECT_EQ(restored(), kept);
    save();
    change(0);
  });
}

TEST_F(Interruptions, AZeroedManifestCostsNothingBetweenTwoKills) {
  const Words command{"checkpoint", "table", folder};
  const std::string manifest = folder + "/pagepool-manifest";
  Contents last;
  const auto kill_as_it_publishes_and_zero = [&] {
    save();
    last = restored();
    change(0);
    for (int step = 1; std::ranges::count(files(), "1.pages", &fs::path::filename) < 2; ++step)
      ASSERT_NE(traced({"-e", fmt::format("inject=/^rename:signal=KILL:when={}", step)}, command).code, 0);
    fs::resize_file(manifest, 0);
  };
  kill_as_it_publishes_and_zero();
  strike_each("/^rename", "signal=KILL", command, [&](const Finished& /*result*/) {
    EXPECT_EQ(restored(), fs::is_empty(manifest) ? last : contents_of("table"));
    kill_as_it_publishes_and_zero();
  });
}

TEST_F(Interruptions, AZeroedManifestCostsNothingAfterAnyFailedRenameOrSync) {
  save();
  change(0);
  for (const char* name : {"/^rename", "fsync"}) {
    strike_each(name, "error=EIO", {"checkpoint", "table", folder}, [&](const Finished& /*result*/) {
      const Contents kept = restored();
      fs::resize_file(folder + "/pagepool-manifest", 0);
      EXPECT_EQ(restored(), kept);
      save();
      change(0);
    });
  }
}

TEST_F(Interruptions, AKilledSaveCanBeRunAgainWithItsManifestMissing) {
  save();
  change(0);
  strike_each("/^rename", "signal=KILL", {"checkpoint", "table", folder}, [&](const Finished& /*result*/) {
    fs::remove(folder + "/pagepool-manifest");
    EXPECT_TRUE(save().complete);
    EXPECT_EQ(restored(), contents_of("table"));
    change(0);
  });
}

TEST_F(Interruptions, ALostManifestCostsNothingAfterAKillAndAnotherFault) {
  const Words command{"checkpoint", "table", folder};
  for (const int step : {6, 7}) {  // Just before it publishes, and just after.
    const auto kill_a_save = [&] {
      save();
      change(0);
      ASSERT_NE(traced({"-e", fmt::format("inject=/^rename:signal=KILL:when={}", step)}, command).code, 0);
      ASSERT_EQ(restored() == contents_of("table"), step == 7);
    };
    kill_a_save();
    for (const char* how : {"signal=KILL", "error=EIO"}) {
      strike_each("/^rename", how, command, [&](const Finished& /*result*/) {
        const Contents kept = restored();
        fs::remove(folder + "/pagepool-manifest");
        EXPECT_EQ(restored(), kept);
        kill_a_save();
      });
    }
  }
}

TEST_F(Interruptions, ALostManifestCostsNothingAfterAFailedSaveTookOverFromAPausedOne) {
  for (int step = 1, notes = 0; notes == 0 && !HasFailure(); ++step) {
    save();
    change(0);
    pause_a_save({"-e", "/^mkdir", "-e", fmt::format("inject=/^mkdir:signal=STOP:when={}", step)}, [&] {
      if (file_contents(trace).find("/adds/") != std::string::npos) ++notes;
      const Finished second =
          traced({"-e", "inject=write:poke_enter=@arg2=01"}, {"checkpoint", "table", folder});
      EXPECT_THAT(second.err, testing::HasSubstr("does not read back"));
    });
    const Contents last = restored();
    fs::remove(folder + "/pagepool-manifest");
    EXPECT_EQ(restored(), last) << "step " << step;
  }
}

TEST_F(Interruptions, ACommitCanNoteNoCheckpointOnceItsSuccessorHasLookedForOne) {
  save();
  const std::string adds = folder + "/pagepool-commit-0000000000000001/adds";
  fs::create_directories(adds);
  // A save looks as it begins, and again as it takes over.
  pause_a_save({"-P", adds, "-e", "inject=openat:signal=STOP:when=2"},
               [&] { EXPECT_FALSE(fs::exists(adds)); });
}

TEST_F(Interruptions, OneWrongReadCostsNoCheckpoint) {
  save();
  Contents last = original;
  change(0);
  // It spoils the checksum at the start of whatever is read.
  strike_each("pread64", "poke_exit=@arg2=00000000", {"checkpoint", "table", folder},
              [&](const Finished& result) {
                if (result.code == 0) last = contents_of("table");
                EXPECT_EQ(restored(), last);
                change(0);
              });
}

TEST_F(Interruptions, ManifestsThatAreWrittenWronglyCostNoCheckpoint) {
  save();
  change(0);
  const Finished result = traced({"-e", "inject=write:poke_enter=@arg2=01"}, {"checkpoint", "table", folder});
  EXPECT_THAT(result.err, testing::HasSubstr("does not read back"));
  EXPECT_EQ(restored(), original);
}

TEST_F(Interruptions, AnOldManifestInACacheCostsNoPagesAfterAKillAtAnyRename) {
  save();
  change(0);
  const std::string manifest = folder + "/pagepool-manifest";
  std::string cached = file_contents(manifest);
  strike_each("/^rename", "signal=KILL", {"checkpoint", "table", folder}, [&](const Finished& /*result*/) {
    const Contents kept = restored();
    const std::string real = file_contents(manifest);
    write_text(manifest, cached);
    change(0);
    save(1, 2);
    write_text(manifest, real);
    EXPECT_EQ(restored(), kept);
    save();
    cached = file_contents(manifest);
    change(0);
  });
}

TEST_F(Interruptions, ADamagedFileMakesRoomForItsNewCopy) {
  save(1, 2);
  const fs::path damaged = files().front();
  flip_bit(damaged, 5000);
  bool was_gone = false;
  const auto look = [&](uint64_t /*done*/, uint64_t /*total*/) {
    was_gone = was_gone || !fs::exists(damaged);
  };
  EXPECT_TRUE(client.checkpoint("table", folder, {.part = 2, .parts = 2, .progress = look}).complete);
  EXPECT_TRUE(was_gone);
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
