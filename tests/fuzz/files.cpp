// Edits of what programs find stored: a pool's file, a manifest, parked memory and a hash table's header.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>

#include "cli/daemon.h"
#include "cli/parking.h"
#include "client/checkpoint/manifest.h"
#include "protocol/parked_index.h"
#include "protocol/setting_entries.h"
#include "runtime/config.h"
#include "tests/fuzz/script.h"
#include "tests/table/fake_pages.h"

/// The true one would bring most of the program with it.
bool pagepool::is_a_unit() { return false; }

namespace pagepool::fuzz {
namespace {

Bytes bytes_of(const std::string& text) { return std::as_bytes(std::span(text)); }

std::string edited(Script& script, std::string text) {
  while (!script.ended()) {
    const size_t coarse = script.byte();
    const size_t at = (coarse * 16 + script.byte()) % (text.size() + 1);
    const uint8_t how = script.byte();
    text.replace(at, how % 16, how < 128 ? std::to_string(script.number()) : script.draw<std::string>());
  }
  return text;
}

void put(const std::filesystem::path& path, const std::string& text) {
  write_fully(open_file(path, O_WRONLY | O_TRUNC), bytes_of(text), path);
}

void read_config(Script& script, const std::filesystem::path& path) {
  static const std::string sound = [] {
    Config config{.credentials = {PoolId{1}, {Key{}, Key{1}, Key{2}}}};
    config.credentials.spare_keys[0] = Key{3};
    config.require_agent = true;
    config.directories = {{"d0", {"a", 1}}};
    std::string text = format_config(config);
    for (const SettingEntry& entry : setting_entries()) {
      if (const std::string value = entry.text(Settings{}); value != "0s")
        text += fmt::format("{0} = {2}{1}{2}\n", entry.name, value, entry.is_duration() ? "\"" : "");
    }
    return text;
  }();
  put(path, edited(script, sound));
  const std::string written = format_config(load_config(path));
  put(path, written);
  [&]() noexcept {  // NOLINT(bugprone-exception-escape): a refusal here is a failure.
    POOL_CHECK(format_config(load_config(path)) == written, "a file changes as it is read and written");
  }();
}

void read_manifest(Script& script, const std::filesystem::path& path) {
  const std::string text =
      edited(script,
             "pagepool-checkpoint 2\nid 0000000000000001\nregion r\npages 9\nsums 3 5 7\n"
             "expires-in 60\npart 1 2 4 00000001\npart 2 3 9 00000002\n");
  put(path, text + fmt::format("checksum {:08x}\n", crc32c(bytes_of(text))));
  const checkpoints::Manifest manifest = checkpoints::read_manifest(path);
  for (const checkpoints::FileFacts& file : manifest.files)
    POOL_CHECK(file.written <= manifest.pages, "a part has more pages than its region");
}

void read_parked(Script& script, const std::filesystem::path& path) {
  const std::string page(kPageSize, '\0');
  auto index = script.draw<ParkedIndex>();
  for (ParkedFile& file : index.files) {
    file.bytes *= kPageSize;
    for (ParkedStretch& stretch : file.stretches) {
      if (script.byte() % 4 != 3)
        stretch = {stretch.offset * kPageSize, kPageSize, stretch.place * kPageSize, crc32c(bytes_of(page))};
    }
  }
  const std::string encoded = edited(script, codec::encode(index));
  const std::array trailer{static_cast<uint32_t>(encoded.size()), crc32c(bytes_of(encoded))};
  put(path, page + page + encoded + std::string(reinterpret_cast<const char*>(&trailer), sizeof trailer) +
                "pparked1");
  // A bug must fail the fuzzer's limit of 2 GiB, and not take all of the machine's memory.
  const rlimit most{3UL << 30U, 3UL << 30U};
  setrlimit(RLIMIT_FSIZE, &most);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  MemoryFolder memory(kNoMemoryDir, "", 0);
  Parking(path.parent_path(), path.stem(), memory).unpark();
}

void read_table(Script& script, const std::filesystem::path& /*path*/) {
  FakeRegion region;
  make_tiny_table(region);
  auto& page = region.pages[0].bytes;
  const std::string sound(reinterpret_cast<const char*>(page.data()), sizeof(hashing::Header));
  edited(script, sound).copy(reinterpret_cast<char*>(page.data()), page.size());
  const hashing::Header header = hashing::Storage(pages_of(region)).header();
  POOL_CHECK(!header.is_table() || std::memcmp(&header, sound.data(), sizeof header) == 0,
             "a damaged header is used");
}

/// A file in memory, under a name that parked memory may have.
struct Scratch {
  Scratch() { std::filesystem::create_symlink(fmt::format("/proc/self/fd/{}", file.get()), path); }
  ~Scratch() { unlink(path.c_str()); }

  Descriptor file{memfd_create("fuzz", MFD_CLOEXEC)};
  std::filesystem::path path =
      std::filesystem::temp_directory_path() /
      fmt::format("pagepool-fuzz-{:x}{}", random_value<uint64_t>(), kParkedExtension);
};

}  // namespace
}  // namespace pagepool::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pagepool::fuzz;
  static const Scratch scratch;
  constexpr std::array kReaders{read_config, read_manifest, read_parked, read_table};
  Script script(data, size);
  try {
    kReaders.at(script.byte() % kReaders.size())(script, scratch.path);
  } catch (const std::runtime_error& refusal) {
    POOL_CHECK(size > 1, "a sound file is refused: {}", refusal.what());
  }
  return 0;
}
