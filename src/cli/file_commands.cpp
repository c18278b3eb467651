// `put` and `get`, which copy between a file and a region.
#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "cli/commands.h"
#include "pagepool/pagepool.hpp"
#include "runtime/system.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBatchPages = 1024;
constexpr size_t kBatchBytes = kBatchPages * kPageSize;

struct FileOptions {
  std::string region;
  std::string file;
  std::optional<Size> size;
  Duration timeout = 30s;
};

/// Reads or writes a region's pages a batch at a time, while the caller uses another buffer for the file.
class PageBatches {
 public:
  PageBatches(const Invocation& call, const FileOptions& options)
      // Within this timeout the library retries, and settles a write in doubt, by itself.
      : client_({.config = call.config_path,
                 .timeout = ceil<std::chrono::microseconds>(options.timeout),
                 .max_in_flight = kBatchPages}),
        region_(client_.open_region(options.region)) {}

  /// The buffer that no batch is using.
  [[nodiscard]] MutableBytes buffer() { return *idle_; }

  void require_room(uint64_t bytes, std::string_view what) const {
    if (bytes <= size()) return;
    throw Error(Status::out_of_range,
                fmt::format("{} is larger than the {} bytes of region {}", what, size(), region_.name));
  }

  [[nodiscard]] uint64_t size() const { return region_.pages * kPageSize; }

  /// Begins to move the pages that hold `bytes` bytes from `offset` on. It takes buffer(), and gives the last
  /// batch's in its place.
  void start(Operation operation, uint64_t offset, size_t bytes) {
    requests_.clear();
    for (size_t i = 0; i < pages_for(bytes); ++i) {
      const Request::Page data = buffer().subspan(i * kPageSize).first<kPageSize>();
      const uint64_t page = offset / kPageSize + i;
      requests_.push_back(operation == Operation::read ? Request::read(region_, page, data)
                                                       : Request::write(region_, page, data));
    }
    std::swap(idle_, busy_);
    const size_t started = client_.submit(requests_, [](Request& /*request*/) {});
    POOL_CHECK(started == requests_.size(), "a batch began before the last had finished");
  }

  /// Waits for the batch, if there is one. Returns whether any of its pages was ever written.
  bool finish() {
    client_.flush();
    if (!std::ranges::all_of(requests_, &Request::ok)) {
      const Request& failed = *std::ranges::find_if_not(requests_, &Request::ok);
      const char* verb = failed.operation == Operation::read ? "read" : "write";
      throw Error(failed.status, fmt::format("cannot {} page {} of {}: {}", verb, failed.page, region_.name,
                                             to_string(failed.status)));
    }
    return std::ranges::any_of(requests_, [](const Request& request) { return request.version > 0; });
  }

 private:
  using Buffer = std::array<std::byte, kBatchBytes>;

  // Not cleared, so that a small file touches little of them.
  std::unique_ptr<Buffer> idle_ = std::make_unique_for_overwrite<Buffer>();
  std::unique_ptr<Buffer> busy_ = std::make_unique_for_overwrite<Buffer>();
  std::vector<Request> requests_;
  Client client_;  ///< After those, because its destructor waits for a batch that uses them.
  Region region_;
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
    std::ranges::fill(batches.buffer().first(pages_for(count) * kPageSize).subspan(count), std::byte{});
    batches.finish();
    batches.start(Operation::write, done, count);
    done += count;
    if (count < kBatchBytes) break;
  }
  batches.finish();
  report(call, options, done, options.file, options.region);
  return Exit::kOk;
}

enum class Holes : bool { kFill, kLeave };

void copy_out(PageBatches& batches, uint64_t size, const Descriptor& file, const fs::path& path,
              Holes holes) {
  const auto bytes_from = [size](uint64_t offset) { return std::min<uint64_t>(size - offset, kBatchBytes); };
  batches.start(Operation::read, 0, bytes_from(0));
  for (uint64_t done = 0; done < size;) {
    const bool written = batches.finish();
    const size_t count = bytes_from(done);
    done += count;
    batches.start(Operation::read, done, bytes_from(done));
    const Bytes bytes = batches.buffer().first(count);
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
