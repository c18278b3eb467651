// `put` and `get`, which copy between a file and a region.
#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "pagepool/pagepool.hpp"
#include "runtime/system.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBatchPages = 1024;

struct FileOptions {
  std::string region;
  std::string file;
  std::optional<Size> size;
  Duration timeout = 30s;
};

/// Reads or writes a region's pages a batch at a time, through one buffer.
class PageBatches {
 public:
  PageBatches(const Invocation& call, const FileOptions& options)
      // Within this timeout the library retries, and settles a write in doubt, by itself.
      : client_({.config = call.config_path, .timeout = ceil<std::chrono::microseconds>(options.timeout)}),
        region_(client_.open_region(options.region)),
        buffer_(kBatchPages * kPageSize) {}

  [[nodiscard]] MutableBytes buffer() { return buffer_; }

  void require_room(uint64_t bytes, std::string_view what) const {
    if (bytes <= size()) return;
    throw Error(Status::out_of_range,
                fmt::format("{} is larger than the {} bytes of region {}", what, size(), region_.name));
  }

  [[nodiscard]] uint64_t size() const { return region_.pages * kPageSize; }

  /// Moves the pages that hold `bytes` bytes from `offset` on. Returns whether any of them was ever written.
  bool run(Operation operation, uint64_t offset, size_t bytes) {
    requests_.clear();
    for (size_t i = 0; i < pages_for(bytes); ++i) {
      const Request::Page data = buffer().subspan(i * kPageSize).first<kPageSize>();
      const uint64_t page = offset / kPageSize + i;
      requests_.push_back(operation == Operation::read ? Request::read(region_, page, data)
                                                       : Request::write(region_, page, data));
    }
    if (!client_.run(requests_)) {
      const Request& failed = *std::ranges::find_if_not(requests_, &Request::ok);
      const char* verb = operation == Operation::read ? "read" : "write";
      throw Error(failed.status, fmt::format("cannot {} page {} of {}: {}", verb, failed.page, region_.name,
                                             to_string(failed.status)));
    }
    return std::ranges::any_of(requests_, [](const Request& request) { return request.version > 0; });
  }

 private:
  Client client_;
  Region region_;
  std::vector<std::byte> buffer_;
  std::vector<Request> requests_;
};

void report(const Invocation& call, const FileOptions& options, uint64_t bytes, std::string_view from,
            std::string_view to) {
  call.report(
      {{"region", options.region}, {"file", options.file}, {"bytes", bytes}, {"pages", pages_for(bytes)}},
      fmt::format("Copied {} from {} to {}.", format_size(bytes), from, to));
}

Exit put(const Invocation& call, const FileOptions& options) {
  const fs::path path = options.file == "-" ? "/dev/stdin" : options.file;
  const Descriptor file = options.file == "-" ? Descriptor(dup(STDIN_FILENO)) : open_file(path, O_RDONLY);
  PageBatches batches(call, options);
  if (is_regular_file(path)) batches.require_room(file_size(path), options.file);
  uint64_t done = 0;
  while (const size_t count = read_fully(file, batches.buffer(), path)) {
    batches.require_room(done + count, options.file);
    std::ranges::fill(batches.buffer().subspan(count), std::byte{});
    batches.run(Operation::write, done, count);
    done += count;
    if (count < batches.buffer().size()) break;
  }
  report(call, options, done, options.file, options.region);
  return Exit::kOk;
}

enum class Holes : bool { kFill, kLeave };

void copy_out(PageBatches& batches, uint64_t size, const Descriptor& file, const fs::path& path,
              Holes holes) {
  for (uint64_t done = 0; done < size;) {
    const Bytes bytes = batches.buffer().first(std::min<uint64_t>(size - done, batches.buffer().size()));
    const bool written = batches.run(Operation::read, done, bytes.size());
    done += bytes.size();
    if (written || holes == Holes::kFill || done == size) {
      write_fully(file, bytes, path);
    } else if (lseek(file.get(), static_cast<off_t>(done), SEEK_SET) < 0) {
      throw_errno("cannot write " + path.string());
    }
  }
}

Exit get(const Invocation& call, const FileOptions& options) {
  PageBatches batches(call, options);
  const uint64_t size = options.size ? options.size->bytes : batches.size();
  batches.require_room(size, "--size");
  const fs::path path = options.file;
  if (path == "-" || path == "/dev/stdout") {
    copy_out(batches, size, Descriptor(dup(STDOUT_FILENO)), path, Holes::kFill);
    return Exit::kOk;
  }
  if (exists(path) && !is_regular_file(path)) {
    copy_out(batches, size, open_file(path, O_WRONLY), path, Holes::kFill);
  } else {
    const auto mode = exists(path) ? static_cast<mode_t>(status(path).permissions()) : 0666;
    const DraftFile draft(weakly_canonical(path), mode);
    copy_out(batches, size, draft.file(), path, Holes::kLeave);
    draft.publish();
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
        .option("--timeout", options->timeout, "How long to keep trying a page");
  };
  declare("put", "Copy a file into a region, from page 0",
          "The file, or - for stdin. Zeros fill its last page")
      .run([options](const Invocation& call) { return put(call, *options); });
  declare("get", "Copy a region into a file",
          "The file, which appears only once it is whole, or - for stdout")
      .option("--size", options->size, "Copy only this many bytes, from page 0")
      .footer("Each page is read whole, but not all at one instant. For a checkpoint, pause the writers.")
      .run([options](const Invocation& call) { return get(call, *options); });
}

}  // namespace pagepool
