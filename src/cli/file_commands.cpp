// `put` and `get`, which copy between a region and a file of raw pages.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <bitset>
#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/guarded_draft.h"
#include "cli/raw_stamp.h"
#include "client/bulk/conveyor.h"
#include "runtime/require.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::byte, 16 * kPageSize> kZeros{};

/// For a page at most.
bool is_zeros(Bytes bytes) { return std::memcmp(bytes.data(), kZeros.data(), bytes.size()) == 0; }

struct FileOptions {
  std::string region;
  std::string file;
  std::optional<Size> size;
  std::optional<std::string> tail;
  bool allow_writes = false;
  Duration timeout = 30s;
};

Bulk open_for(Client& client, const FileOptions& options) {
  require(options.timeout > 0s, "timeout must be positive");
  client.limit_cache(0);  // It reads each page once.
  return {client, client.open_region(options.region), ceil<std::chrono::microseconds>(options.timeout)};
}

/// The region may have grown since it was opened.
void require_room(Bulk& bulk, uint64_t bytes, std::string_view what) {
  Region& region = bulk.region;
  if (bytes > region.pages * kPageSize) region.pages = present_pages(bulk);
  if (bytes <= region.pages * kPageSize) return;
  throw Error(Status::out_of_range, fmt::format("{} is larger than the {} bytes of region {}", what,
                                                region.pages * kPageSize, region.name));
}

void report(const Invocation& call, const FileOptions& options, uint64_t bytes, std::string_view from,
            std::string_view to) {
  call.report(
      {{"region", options.region}, {"file", options.file}, {"bytes", bytes}, {"pages", pages_for(bytes)}},
      fmt::format("Copied {} from {} to {}.", format_size(bytes), from, to));
}

/// Calls `visit` for each whole page past the first `bytes` that holds anything but zeros.
void for_each_in_tail(const Bulk& bulk, uint64_t bytes, const std::function<void(uint64_t page)>& visit) {
  read_written(bulk, {pages_for(bytes), present_pages(bulk)}, [&](const BlockPointer& filled) {
    Block& block = *filled;
    for (size_t i = 0; i < block.count; ++i) {
      if (!is_zeros(block.pages[i])) visit(block.entries[i].page);
    }
  });
}

void run_or_fail(const Bulk& bulk, Request request) {
  request.timeout = bulk.timeout;
  if (bulk.client.run(request) != Status::ok) bulk.fail(request);
}

/// Throws unless `bytes` reach the region's last page, and only zeros follow them.
void refuse_tail(const Bulk& bulk, uint64_t bytes, std::string_view outcome) {
  const auto refuse = [&](uint64_t page) {
    throw Error(Status::conflict,
                fmt::format("region {} has data past the file's {} bytes, from page {} on. {}. Say `--tail "
                            "keep` or `--tail zero`",
                            bulk.region.name, bytes, page, outcome));
  };
  if (const uint32_t used = bytes % kPageSize; used != 0) {
    std::array<std::byte, kPageSize> rest{};
    run_or_fail(bulk,
                Request::read_range(bulk.region, bytes / kPageSize, used, std::span(rest).subspan(used)));
    if (!is_zeros(rest)) refuse(bytes / kPageSize);
  }
  for_each_in_tail(bulk, bytes, refuse);
  if (pages_for(bytes) >= bulk.region.pages) return;
  throw Error(Status::conflict,
              fmt::format("the file has {} bytes and region {} has {}, so it may have been cut. {}. If it is "
                          "whole, say `--tail keep` or `--tail zero`",
                          bytes, bulk.region.name, bulk.region.pages * kPageSize, outcome));
}

/// Leaves the rest of the page as it is. As in list_pages(), zeros do not make it a written one.
void write_start_of_page(const Bulk& bulk, uint64_t page, Bytes start) {
  if (is_zeros(start) && sample_written(bulk, {page, page + 1}).empty()) return;
  run_or_fail(bulk, Request::write_range(bulk.region, page, 0, start));
}

/// Lists the `count` pages in `block` as those from `first` on. Zeros for an unwritten page are left out,
/// since it reads so already and takes no room.
void list_pages(const Bulk& bulk, Block& block, uint64_t first, size_t count) {
  std::bitset<Block::kPages> wanted;
  for (size_t i = 0; i < count; ++i) wanted[i] = !is_zeros(block.pages[i]);
  if (wanted.count() < count) {
    for_each_written(bulk, {first, first + count}, [&](Range stretch) {
      for (uint64_t page = stretch.first; page < stretch.end; ++page) wanted.set(page - first);
    });
  }
  for (size_t i = 0; i < count; ++i) {
    if (!wanted[i]) continue;
    if (i != block.count) block.pages[block.count] = block.pages[i];
    block.entries[block.count++].page = first + i;
  }
}

Exit put(const Invocation& call, const FileOptions& options) {
  require(!options.tail || options.tail == "keep" || options.tail == "zero", "--tail is keep or zero");
  const fs::path path = options.file == "-" ? "/dev/stdin" : options.file;
  const Descriptor file = options.file == "-" ? Descriptor(dup(STDIN_FILENO)) : open_file(path, O_RDONLY);
  Client client({call.config_path});
  Bulk bulk = open_for(client, options);
  std::optional<uint64_t> foreseen;
  if (is_regular_file(path)) {
    const uint64_t size = file_size(path);
    foreseen = size - std::min<uint64_t>(size, ::lseek(file.get(), 0, SEEK_CUR));
    require_room(bulk, *foreseen, options.file);
    if (foreseen == size) RawStamp::check(file, path, options.tail.has_value());
    if (!options.tail) refuse_tail(bulk, *foreseen, "Nothing was copied");
  }

  Conveyor conveyor(bulk, Operation::write, [](BlockPointer& /*block*/) {});
  uint64_t done = 0;
  for (bool more = true; more; conveyor.send()) {
    Block& block = *conveyor.next();
    const size_t count = read_fully(file, block.contents(), path);
    require_room(bulk, done + count, options.file);
    const size_t pages = options.tail == "zero" ? pages_for(count) : count / kPageSize;
    if (const size_t whole = pages * kPageSize; whole >= count) {
      std::ranges::fill(block.contents().first(whole).subspan(count), std::byte{});
    } else {
      write_start_of_page(bulk, (done + whole) / kPageSize, block.contents().first(count).subspan(whole));
    }
    list_pages(bulk, block, done / kPageSize, pages);
    done += count;
    more = count == block.contents().size();
  }
  if (options.tail == "zero") {
    for_each_in_tail(bulk, done, [&](uint64_t page) {
      conveyor.next()->pages[conveyor.next()->count] = {};
      conveyor.add(page);
    });
  }
  conveyor.finish();
  if (!options.tail && foreseen != done) refuse_tail(bulk, done, "The file was copied over the bytes before");
  report(call, options, done, options.file, options.region);
  return Exit::kOk;
}

enum class Holes : bool { kFill, kLeave };

void copy_out(const Bulk& bulk, const FileOptions& options, uint64_t size, const Descriptor& file,
              Holes holes) {
  const fs::path path = options.file;
  uint64_t done = 0;
  const auto skip_to = [&](uint64_t offset) {
    if (holes == Holes::kLeave && done < offset) seek_file(file, done = offset, path);
    while (done < offset) {
      const size_t count = std::min<uint64_t>(offset - done, kZeros.size());
      write_fully(file, Bytes(kZeros).first(count), path);
      done += count;
    }
  };
  if (holes == Holes::kLeave) resize_file(file, size, path);

  const Range pages{0, pages_for(size)};
  RawStamp stamp;
  const PageSums before = sum_pages(bulk, pages);
  read_written(bulk, pages, [&](const BlockPointer& filled) {
    Block& block = *filled;
    for (size_t first = 0, end = 1; first < block.count; first = end++) {
      while (end < block.count && block.entries[end].page == block.entries[end - 1].page + 1) ++end;
      skip_to(block.entries[first].page * kPageSize);
      const size_t count = std::min<uint64_t>((end - first) * kPageSize, size - done);
      const Bytes bytes = block.contents().subspan(first * kPageSize, count);
      write_fully(file, bytes, path);
      stamp.add(done, bytes);
      done += count;
    }
  });
  skip_to(size);
  stamp.attach_to(file, size);
  if (options.allow_writes) return;
  if (options.size ? sum_pages(bulk, pages) == before : is_unchanged(bulk, before)) return;
  throw Error(Status::conflict,
              fmt::format("region {} was written while it was being copied, or grew, so the pages are "
                          "not of one moment. Pause every writer, or say --allow-writes",
                          bulk.region.name));
}

bool is_same_file(const fs::path& path, int descriptor) {
  struct stat named {};
  struct stat open {};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(descriptor, &open) == 0 &&
         named.st_dev == open.st_dev && named.st_ino == open.st_ino;
}

/// The inherited descriptor that `path` stands for, if any. What it holds already must stay.
std::optional<int> descriptor_named(const fs::path& path) {
  if (path == "-" || is_same_file(path, STDOUT_FILENO)) return STDOUT_FILENO;
  if (is_same_file(path, STDERR_FILENO)) return STDERR_FILENO;
  std::error_code missing;
  if (!equivalent(path.parent_path(), "/proc/self/fd", missing)) return std::nullopt;
  const std::string name = path.filename();
  int number = -1;
  std::from_chars(name.data(), name.data() + name.size(), number);
  require(is_same_file(path, number), fmt::format("{} is not open", path.string()));
  return number;
}

Exit get(const Invocation& call, const FileOptions& options) {
  const fs::path path = options.file;
  const std::optional<int> inherited = descriptor_named(path);  // Before the client has any of its own.
  Client client({call.config_path});
  Bulk bulk = open_for(client, options);
  const uint64_t size = options.size ? options.size->bytes : bulk.region.pages * kPageSize;
  require_room(bulk, size, "--size");
  if (inherited || (exists(path) && !is_regular_file(path))) {
    const Descriptor file = inherited ? Descriptor(dup(*inherited)) : open_file(path, O_WRONLY);
    copy_out(bulk, options, size, file, Holes::kFill);
    // A device's errors show only now. Pipes and terminals have nothing to sync.
    if (::fsync(file.get()) != 0 && errno != EINVAL && errno != EROFS)
      throw_errno("cannot write " + options.file);
    if (inherited == STDOUT_FILENO) return Exit::kOk;
  } else {
    const auto mode = exists(path) ? static_cast<mode_t>(status(path).permissions()) : 0666;
    const GuardedDraft draft(weakly_canonical(path), mode);
    copy_out(bulk, options, size, draft->file(), Holes::kLeave);
    draft->publish();
  }
  report(call, options, size, options.region, options.file);
  return Exit::kOk;
}

}  // namespace

void declare_put_and_get(const Command& program) {
  auto options = std::make_shared<FileOptions>();
  const auto declare = [&](const char* name, const char* help, const char* file_help) {
    return program.subcommand(name, help)
        .required("NAME", options->region, "The region")
        .required("FILE", options->file, file_help)
        .option("--timeout", options->timeout, "How long to keep trying a page")
        .footer("The file is raw pages, with no versions or checksums. To save a job, see `checkpoint`.");
  };
  declare("put", "Copy a file into a region, from page 0", "The file, or - for stdin")
      .option("--tail", options->tail, "If the file is shorter than the region: keep the rest, or zero it")
      .run([options](const Invocation& call) { return put(call, *options); });
  declare("get", "Copy a region into a file",
          "The file, which appears only once it is whole, or - for stdout")
      .option("--size", options->size, "Copy only this many bytes, from page 0")
      .flag("--allow-writes", options->allow_writes, "Accept pages from different moments")
      .run([options](const Invocation& call) { return get(call, *options); });
}

}  // namespace pagepool
