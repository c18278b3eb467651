// A region with pages at several versions and gaps between them, and a folder to save it in.
#pragma once

#include <fmt/core.h>

#include <fstream>
#include <map>

#include "tests/cli/outcomes.h"
#include "tests/client/connected.h"

namespace pagepool {

namespace fs = std::filesystem;

/// The version and the checksum of each written page.
using Contents = std::map<uint64_t, std::pair<uint64_t, uint32_t>>;

/// Whether `call` throws an Error with this status and these words.
template <typename Call>
testing::AssertionResult throws(Status status, const std::string& words, Call call) {
  try {
    call();
  } catch (const Error& error) {
    if (error.status() == status && std::string_view(error.what()).find(words) != std::string::npos)
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << to_string(error.status()) << ": " << error.what();
  }
  return testing::AssertionFailure() << "it succeeded";
}

/// In place, as a disk would.
inline void flip_bit(const fs::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  EXPECT_TRUE(file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1)).flush());
}

class Saved : public testing::Test {
 protected:
  struct Interruption {};

  /// Writes two of every three pages of the first `used`, and a few of those again.
  explicit Saved(uint64_t used = 1500, const Words& pool_options = {})
      : pool(with_defaults(pool_options)), region(client.create_region("table", used + 500)) {
    std::vector<Page> pages(used);
    std::vector<Request> writes;
    for (uint64_t page = 0; page < used; ++page) {
      pages[page] = page_of_words(page + 1);
      const uint64_t times = page % 3 == 2 ? 0 : page % 100 == 0 ? 5 : 1;
      writes.insert(writes.end(), times, Request::write(region, page, pages[page]));
    }
    EXPECT_TRUE(client.run(writes));
    original = contents_of("table");
  }

  /// By plain reads, so that it shares nothing with what is tested.
  Contents contents_of(const std::string& name) {
    const Region opened = client.open_region(name);
    std::vector<Page> pages(opened.pages);
    std::vector<Request> reads;
    for (uint64_t page = 0; page < opened.pages; ++page)
      reads.push_back(Request::read(opened, page, pages[page]));
    EXPECT_TRUE(client.run(reads));
    Contents found;
    for (const Request& read : reads) {
      if (read.version != 0) found[read.page] = {read.version, crc32c(pages[read.page])};
    }
    return found;
  }

  /// What a restore from `folder` gives.
  Contents restored() {
    EXPECT_TRUE(client.restore(folder, "copy").complete);
    Contents found = contents_of("copy");
    client.drop_region("copy");
    return found;
  }

  void change(uint64_t page) { ASSERT_TRUE(client.fetch_add(region, page, 8, 1).ok()); }
  CheckpointResult save(uint32_t part = 1, uint32_t parts = 1) {
    return client.checkpoint("table", folder, {part, parts});
  }
  /// Parts take no snapshot. `meanwhile` runs once the last has begun to read.
  void save_in_two_parts(std::function<void()> meanwhile) {
    save(1, 2);
    CheckpointOptions last = after(1, std::move(meanwhile));
    last.part = last.parts = 2;
    client.checkpoint("table", folder, last);
  }
  /// Whether the last of `parts` fails for want of part `missing`.
  testing::AssertionResult misses(uint32_t missing, uint32_t parts) {
    return throws(Status::conflict, fmt::format("part {}/{} has not been saved", missing, parts), [&] {
      client.checkpoint("table", folder, {parts, parts, 500ms});
    });
  }
  void drop_and_restore() {
    client.drop_region("table");
    client.restore(folder, "table");
    region = client.open_region("table");
  }
  /// The same region as this fixture makes, in two parts. Release 0.2.0 saved format 1, and 0.4.0 format 2.
  void unpack_golden(const std::string& name = "format-1") {
    const Finished unpacked =
        Child({"tar", "-xzf", fs::path(GOLDEN_FOLDER) / (name + ".tar.gz"), "-C", scratch.path()}).wait();
    ASSERT_EQ(unpacked.code, 0) << unpacked.err;
    folder = scratch / name;
  }
  [[nodiscard]] bool can_open(const std::string& name) {
    return thrown_by([&] { client.open_region(name); }) == Status::ok;
  }

  /// Options that run `action` once, when `pages` pages are done.
  static CheckpointOptions after(uint64_t pages, std::function<void()> action) {
    return {.progress = [pages, action](uint64_t done, uint64_t /*total*/) mutable {
      if (done >= pages && action) std::exchange(action, {})();
    }};
  }

  /// Those with any bytes, by their paths, but for the manifest's second copy.
  [[nodiscard]] std::vector<fs::path> files() const {
    std::vector<fs::path> found;
    for (const auto& entry : fs::recursive_directory_iterator(folder)) {
      if (entry.is_regular_file() && entry.file_size() > 0 && entry != spare_in(entry.path().parent_path()))
        found.push_back(entry);
    }
    std::ranges::sort(found);
    return found;
  }

  static fs::path spare_in(const fs::path& files) { return files / "manifest"; }
  /// If the folder has the files of only one checkpoint.
  [[nodiscard]] fs::path spare() const { return spare_in(files().front().parent_path()); }

  LocalPool pool;
  Client client{{.config = pool.config(), .timeout = 30s}};
  Region region;
  Contents original;
  TemporaryFolder scratch;
  std::string folder = scratch / "my job/saved";

 private:
  static Words with_defaults(Words options) {
    options.insert(options.end(), {"--servers", "4", "--memory", "128MiB", "--directories", "1"});
    return options;
  }
};

}  // namespace pagepool
