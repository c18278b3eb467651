#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <future>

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

  /// In `script`, "$@" is the command and "$0" is `file`.
  Finished in_shell(const std::string& script, const Words& command) {
    Words words{"sh", "-c", script, file};
    std::ranges::copy(pool.command(command), std::back_inserter(words));
    return Child(words).wait();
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

TEST_F(Commands, PutRefusesAFileFromGetThatIsCutOrDamagedButNotOneThatIsEdited) {
  if (::setxattr(scratch.path().c_str(), "user.probe", "", 0, 0) != 0) GTEST_SKIP() << "it has no attributes";
  const Region again = client.create_region("again", region.pages);
  const auto put = [&] { return pool.run({"put", "again", file}); };
  pool.json({"get", "table", file});
  const fs::file_time_type written = fs::last_write_time(file);
  for (const uint64_t page : {1, 2}) {  // The second is a hole.
    for (const bool is_damaged : {true, false}) {
      flip_bit(file, page * kPageSize);
      fs::last_write_time(file, written);
      if (!is_damaged) continue;
      EXPECT_THAT(put().err, testing::HasSubstr("is damaged"));
    }
  }
  fs::resize_file(file, 1000 * kPageSize);
  EXPECT_THAT(put().err, testing::HasSubstr("has only 4096000 of"));
  EXPECT_EQ(client.count_written(again), 0);
  EXPECT_EQ(pool.run({"put", "table", file, "--tail", "keep"}).code, 0);
  fs::last_write_time(file, written);  // It has lost its end, and nobody wrote to it.
  EXPECT_THAT(pool.run({"put", "table", file, "--tail", "keep"}).err, testing::HasSubstr("is damaged"));

  std::ofstream(file) << std::string(region.pages * kPageSize, 'x');
  EXPECT_EQ(put().code, 0);
  pool.json({"get", "table", file});
  flip_bit(file, kPageSize);
  fs::last_write_time(file, written + 1h);
  EXPECT_EQ(put().code, 0);
}

TEST_F(Commands, PutTellsACutFileFromOneThatIsWrittenAnewThoughItsRegionIsSizedFromIt) {
  if (::setxattr(scratch.path().c_str(), "user.probe", "", 0, 0) != 0) GTEST_SKIP() << "it has no attributes";
  int regions = 0;
  const auto put = [&] {
    const uint64_t pages = (fs::file_size(file) + kPageSize - 1) / kPageSize;
    return pool.run({"put", client.create_region(std::to_string(++regions), pages).name, file});
  };
  pool.json({"get", "table", file});
  std::ofstream(file) << raw().substr(0, 2 * kPageSize) << std::string(2 * kPageSize, 'x');
  EXPECT_EQ(put().code, 0);
  std::ofstream(file) << "short";
  EXPECT_EQ(put().code, 0);
  ASSERT_EQ(in_shell(R"("$@" >"$0")", {"get", "table", "-", "--size", "1MiB"}).code, 0);
  EXPECT_EQ(put().code, 0);
  for (const size_t size : {(1U << 20U) - 1, 5000U}) {
    fs::resize_file(file, size);
    EXPECT_THAT(put().err, testing::HasSubstr(fmt::format("has only {} of the 1048576", size)));
  }
}

TEST_F(Commands, PutRefusesAnyFileOrPipeThatEndsBeforeTheLastPage) {
  const Region three = client.create_region("three", 3);
  const auto through_a_pipe = [&](const Words& command) { return in_shell(R"(cat "$0" | "$@")", command); };
  for (const size_t size : {size_t{0}, 2 * kPageSize}) {
    write_text(file, std::string(size, 'x'));
    EXPECT_TRUE(fails_with(pool.run({"put", "three", file}), Exit::kFailed, "been cut. Nothing was copied"));
    EXPECT_EQ(client.count_written(three), 0);
    EXPECT_TRUE(
        fails_with(through_a_pipe({"put", "three", "-"}), Exit::kFailed, "been cut. The file was copied"));
  }
  for (const char* tail : {"keep", "zero"}) {
    EXPECT_EQ(pool.run({"put", "three", file, "--tail", tail}).code, 0);
    EXPECT_EQ(through_a_pipe({"put", "three", "-", "--tail", tail}).code, 0);
  }
  write_text(file, std::string(2 * kPageSize + 1, 'x'));
  EXPECT_EQ(pool.run({"put", "three", file}).code, 0);
  EXPECT_EQ(through_a_pipe({"put", "three", "-"}).code, 0);
}

TEST_F(Commands, PutTakesAFileFromGetThatIsEditedInMemoryAndKeepsItsTime) {
  const Descriptor memory(::memfd_create("pages", 0));
  const fs::path path = fmt::format("/proc/{}/fd/{}", ::getpid(), memory.get());
  ASSERT_EQ(in_shell(R"("$@" "$0" && cp --preserve=all "$0" )" + path.string(), {"get", "table"}).code, 0);
  const fs::file_time_type written = fs::last_write_time(path);
  flip_bit(path, kPageSize);
  fs::last_write_time(path, written);  // As a write through a mapping leaves it.
  EXPECT_EQ(pool.run({"put", "table", path}).code, 0);
}

TEST_F(Commands, GetAddsToAnOpenDescriptorByAnyOfItsNamesAndAddsNothingElse) {
  const std::string pages = raw();
  for (const char* script : {R"("$@" /dev/fd/1 | cat >>"$0")", R"("$@" /proc/self/fd/1 >>"$0")",
                             R"("$@" /dev/fd/3 3>>"$0")", R"("$@" /dev/stderr 2>>"$0")"}) {
    write_text(file, "earlier");
    EXPECT_EQ(in_shell(script, {"get", "table"}).code, 0) << script;
    EXPECT_TRUE(file_contents(file) == "earlier" + pages) << script;
  }
}

TEST_F(Commands, GetFailsIfADeviceOrItsOutputRefusesThePagesAfterwards) {
  for (const char* target : {"/dev/null", R"(- >"$0")"}) {
    // LeakSanitizer cannot run under a tracer.
    const std::string script = fmt::format(
        R"(strace -o /dev/null -E LSAN_OPTIONS=detect_leaks=0 -e inject=fsync:error=EIO "$@" {})", target);
    EXPECT_TRUE(fails_with(in_shell(script, {"get", "table"}), Exit::kUsage, "Input/output error")) << target;
  }
  EXPECT_EQ(pool.run({"get", "table", "/dev/null"}).code, 0);
}

TEST_F(Commands, PutLeavesHolesUnwrittenAndStillClearsPagesThatAreWritten) {
  pool.json({"get", "table", file});
  const Region again = client.create_region("again", region.pages);
  ASSERT_TRUE(client.write(again, 2, page_of_words(7)).ok());  // The file has a hole there.
  pool.json({"put", "again", file});
  EXPECT_EQ(client.count_written(again), original.size() + 1);
  EXPECT_TRUE(pool.run({"get", "again", "-"}).out == raw());
}

TEST_F(Commands, ASealedRegionFillsNoCache) {
  const auto caches_mapped = [&](const Words& command) {
    const Finished counted = in_shell(
        R"(strace -f -o "$0" -E LSAN_OPTIONS=detect_leaks=0 -e mmap "$@" >&2 || exit
           grep -c ', 268435456, PROT_READ|PROT_WRITE' "$0" || true)",
        command);
    EXPECT_EQ(counted.code, 0) << counted.err;
    return counted.out;
  };
  const Words get{"get", "table", "/dev/null"};
  const Words checkpoint{"checkpoint", "table", folder};
  const std::pair unsealed{caches_mapped(get), caches_mapped(checkpoint)};
  client.seal(region);
  EXPECT_EQ(std::pair(caches_mapped(get), caches_mapped(checkpoint)), unsealed);
}

TEST(WholeTransfers, WaitForAPipeThatDoesNotBlock) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), 0);
  const Descriptor reading(ends[0]);
  const std::string sent = random_text(4 << 20);  // Many times what a pipe holds.
  auto writer = std::async(std::launch::async,
                           [&] { write_fully(Descriptor(ends[1]), std::as_bytes(std::span(sent)), "pipe"); });
  std::string received(sent.size() + 1, '\0');
  received.resize(read_fully(reading, std::as_writable_bytes(std::span(received)), "pipe"));
  writer.get();
  EXPECT_TRUE(received == sent);
}

TEST_F(Commands, PutOfAShortFileAsksWhatIsToBecomeOfTheTail) {
  const std::string before = raw();
  const std::string text = random_text(kPageSize + 1);
  write_text(file, text);
  EXPECT_TRUE(
      fails_with(pool.run({"put", "table", file}), Exit::kFailed, "from page 1 on. Nothing was copied"));
  EXPECT_EQ(contents_of("table"), original);
  // The length of a stream is known only at its end.
  EXPECT_TRUE(fails_with(pool.run({"put", "table", "-"}), Exit::kFailed, "--tail"));

  pool.json({"put", "table", file, "--tail", "keep"});
  EXPECT_TRUE(raw() == text + before.substr(text.size()));
  pool.json({"put", "table", file, "--tail", "zero"});
  EXPECT_TRUE(raw() == text + std::string(before.size() - text.size(), '\0'));
  EXPECT_TRUE(fails_with(pool.run({"put", "table", file}), Exit::kFailed, "may have been cut"));
}

TEST_F(Commands, TheRestOfTheLastPageIsAPartOfTheTail) {
  const Region one = client.create_region("one", 1);
  const auto bytes = [&] { return pool.run({"get", "one", "-"}).out; };
  write_text(file, std::string(5, '\0'));
  pool.json({"put", "one", file, "--tail", "keep"});
  EXPECT_EQ(client.count_written(one), 0);

  ASSERT_TRUE(client.write(one, 0, page_of_words(UINT64_MAX)).ok());
  EXPECT_TRUE(fails_with(pool.run({"put", "one", file}), Exit::kFailed, "Nothing was copied"));
  EXPECT_TRUE(bytes() == std::string(kPageSize, '\xff'));
  EXPECT_TRUE(fails_with(in_shell(R"(cat "$0" | "$@")", {"put", "one", "-"}), Exit::kFailed, "--tail"));
  EXPECT_TRUE(bytes() == std::string(5, '\0') + std::string(kPageSize - 5, '\xff'));
}

TEST_F(Commands, PutMeasuresStandardInputFromWhereItStands) {
  client.create_region("one", 1);
  write_text(file, "header\n" + std::string(kPageSize, 'x'));
  EXPECT_EQ(in_shell(R"({ read -r header; "$@"; } <"$0")", {"put", "one", "-"}).code, 0);
  EXPECT_TRUE(pool.run({"get", "one", "-"}).out == std::string(kPageSize, 'x'));
}

}  // namespace
}  // namespace pagepool
