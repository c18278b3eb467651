// Random histories of one folder, with a restore after each step. One step runs at a time and none ends by a
// deadline, so a seed decides all that happens.
#include <random>

#include "client/checkpoint/manifest.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

class Histories : public Saved, public testing::WithParamInterface<uint32_t> {
 protected:
  Histories() : Saved(450, {"--shards", "1"}) {}

  void take_a_step() {
    const std::vector<std::pair<const char*, void (Histories::*)()>> steps{
        {"a write", &Histories::write_a_page},
        {"a new region", &Histories::make_again},
        {"a rollback", &Histories::roll_back},
        {"another number of parts", &Histories::choose_parts},
        {"a part", &Histories::run_a_part},
        {"a part", &Histories::run_a_part},
        {"every part", &Histories::run_every_part},
        {"an interrupted part", &Histories::interrupt_a_part},
        {"a part beside a write", &Histories::write_during_a_part},
        {"a killed part", &Histories::kill_a_part},
        {"damage", &Histories::damage_a_file},
        {"damage", &Histories::damage_a_file}};
    const auto& [name, step] = steps[below(steps.size())];
    SCOPED_TRACE(name);
    (this->*step)();
    check_the_folder();
  }

  int completed = 0;

 private:
  /// More calls of `progress` than any part's work takes, so a last part that gets this far is only waiting.
  static constexpr uint64_t kCallsToGiveUp = 25;

  uint64_t below(uint64_t end) { return random_() % end; }
  uint32_t any_part() { return static_cast<uint32_t>(1 + below(parts_)); }
  void choose_parts() { parts_ = static_cast<uint32_t>(1 + below(3)); }

  void write_a_page() {
    ASSERT_TRUE(client.write(region, below(region.pages), page_of_words(random_())).ok());
  }

  /// Other bytes, with the same name, size and versions.
  void make_again() {
    const Contents before = contents_of("table");
    client.drop(region);
    region = client.create_region("table", region.pages);
    const Page bytes = page_of_words(random_());
    std::vector<Request> writes;
    for (const auto& [page, facts] : before)
      writes.insert(writes.end(), facts.first, Request::write(region, page, bytes));
    ASSERT_TRUE(client.run(writes));
    is_new_ = true;
  }

  void roll_back() {
    if (saved_ && !is_harmed_) drop_and_restore();
  }

  /// Whether it succeeded. `action` runs at call number `call` of `progress`, if there are so many.
  bool run_part(uint32_t part, uint64_t call = 0, const std::function<void()>& action = {}) {
    const Contents before = contents_of("table");
    uint64_t calls = 0;
    const CheckpointOptions options{part, parts_, 1h, [&](uint64_t /*done*/, uint64_t /*total*/) {
                                      if (++calls == call) action();
                                      if (calls == kCallsToGiveUp) throw Interruption{};
                                    }};
    try {
      const CheckpointResult result =
          (client.*(is_new_ ? &Client::replace_checkpoint : &Client::checkpoint))("table", folder, options);
      EXPECT_EQ(result.complete, part == parts_);
    } catch (const Interruption&) {
      return false;
    } catch (const Error& error) {
      EXPECT_TRUE(error.status() == Status::conflict && contents_of("table") != before) << error.what();
      return false;
    }
    if (part == parts_) {
      // A single part saves a snapshot, which note_saved() expects to be of the moment before.
      EXPECT_TRUE(parts_ == 1 || contents_of("table") == before) << "a write was overlooked";
      note_saved(before);
    }
    return true;
  }

  void note_saved(const Contents& contents) {
    saved_ = contents;
    is_new_ = is_harmed_ = false;
    ++completed;
  }

  void run_a_part() { run_part(any_part()); }
  void run_every_part() {
    for (uint32_t part = 1; part <= parts_; ++part) EXPECT_TRUE(run_part(part)) << part << " of " << parts_;
  }
  void interrupt_a_part() {
    const uint32_t part = any_part();
    run_part(part, 1 + below(3), [] { throw Interruption{}; });
  }
  void write_during_a_part() {
    const uint32_t part = any_part();
    run_part(part, 1 + below(3), [&] { write_a_page(); });
  }

  /// The first part, since it never waits for another.
  void kill_a_part() {
    const char* call = below(2) == 0 ? "fsync" : "/^rename";
    // LeakSanitizer cannot run under a tracer.
    Words words{"strace",
                "-o",
                "/dev/null",
                "-E",
                "LSAN_OPTIONS=detect_leaks=0",
                "-e",
                fmt::format("inject={}:signal=KILL:when={}", call, 1 + below(7))};
    std::ranges::copy(
        pool.command({"checkpoint", "table", folder, "--replace", "--part", fmt::format("1/{}", parts_)}),
        std::back_inserter(words));
    const std::string manifest = file_contents(checkpoints::manifest_path(folder));
    const Finished result = Child(words).wait();
    EXPECT_TRUE(result.code == 0 || result.code == 128 + SIGKILL) << result.err;
    if ((result.code == 0 && parts_ == 1) || file_contents(checkpoints::manifest_path(folder)) != manifest)
      note_saved(contents_of("table"));
  }

  /// Mostly one that is not yet part of the folder's checkpoint.
  void damage_a_file() {
    if (!fs::exists(folder)) return;
    const fs::path published =
        saved_ ? checkpoints::files_folder(folder,
                                           checkpoints::read_manifest(checkpoints::manifest_path(folder)).id)
               : "";
    const bool harms = below(4) == 0;
    std::vector<fs::path> found = files();
    std::erase_if(found, [&](const fs::path& file) {
      const bool is_published = file.parent_path() == published && file.extension() == ".pages";
      return is_published != harms || (file.extension() != ".pages" && file.extension() != ".saved");
    });
    if (found.empty()) return;
    // Folders' names differ from run to run.
    std::ranges::sort(found, {}, [](const fs::path& file) {
      return std::pair(file.filename(), fs::last_write_time(file));
    });
    const fs::path& file = found[below(found.size())];
    const uint64_t offset = below(fs::file_size(file));
    below(4) == 0 ? fs::resize_file(file, offset) : flip_bit(file, offset);
    is_harmed_ = is_harmed_ || harms;
  }

  void check_the_folder() {
    if (!saved_) {
      EXPECT_FALSE(fs::exists(checkpoints::manifest_path(folder)));
    } else if (!is_harmed_ || thrown_by([&] { verify_checkpoint(folder); }) == Status::ok) {
      EXPECT_EQ(restored(), *saved_);
    } else {
      EXPECT_EQ(thrown_by([&] { client.restore(folder, "copy"); }), Status::corrupt);
    }
  }

  std::mt19937_64 random_{GetParam()};
  uint32_t parts_ = 2;
  std::optional<Contents> saved_;  ///< What the last save that completed saw.
  bool is_new_ = false;            ///< The region may not descend from that.
  bool is_harmed_ = false;         ///< That one's own files have been damaged since.
};

TEST_P(Histories, TheFolderAlwaysRestoresToTheLastSaveThatCompleted) {
  for (int step = 1; step <= 80 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    take_a_step();
  }
  EXPECT_GT(completed, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Histories, testing::Range(1U, 5U));

}  // namespace
}  // namespace pagepool
