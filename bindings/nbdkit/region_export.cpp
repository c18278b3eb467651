#include "region_export.h"

#include <fmt/core.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <random>
#include <thread>

namespace pagepool {
namespace {

/// Under the usual name, an operator who fenced it would think that the nbdkit can write no more.
Options as_reader(Options options) {
  utsname machine{};
  uname(&machine);
  options.name = fmt::format("{}:{}:reads-only", machine.nodename, getpid());
  return options;
}

Options as_only_writer(Options options, const Region& region) {
  options.name = fmt::format("*/nbdkit-{}", region.id);
  return options;
}

/// With an empty `writer`, its takeover covers them all.
Options as_named_writer(Options options, const Region& region, std::string_view writer) {
  options.name = fmt::format("*/nbdkit-{}/{}", region.id, writer);
  return options;
}

}  // namespace

RegionExport::RegionExport(const Options& options, std::string_view region, std::string_view writer)
    : reader_(as_reader(options), region),
      writer_(writer.empty() ? as_only_writer(options, reader_.region())
                             : as_named_writer(options, reader_.region(), writer),
              region),
      of_other_kind_(writer.empty() ? as_named_writer(options, reader_.region(), "")
                                    : as_only_writer(options, reader_.region())),
      namesake_(of_other_kind_) {
  if (writer_.region().id != reader_.region().id)
    throw Error(Status::no_region, fmt::format("region {} was dropped as nbdkit started", region));
}

BlockDevice& RegionExport::writer() {
  const auto deadline = std::chrono::steady_clock::now() + of_other_kind_.timeout;
  const std::unique_lock hold(taking_over_, deadline);
  if (!hold) throw Error(Status::unavailable, "timed out waiting for an earlier nbdkit's writes");
  if (has_taken_over_) return writer_;
  fence_other_kind(deadline);
  writer_.take_over_name();
  namesake_.reset();
  has_taken_over_ = true;
  return writer_;
}

// A later export of this kind fences our namesake too, and may not have outwaited the writes yet. So we join
// again and wait ourselves, which fences its namesake in turn. A random pause lets one of us finish.
void RegionExport::fence_other_kind(WriteLine::Deadline deadline) {
  std::random_device random;
  for (uint32_t longest_ms = 20;; longest_ms = std::min(2 * longest_ms, 2000U)) {
    if (!namesake_) namesake_.emplace(of_other_kind_);
    writer_.require_unfenced();
    try {
      namesake_->renew();
      return namesake_->take_over_name();
    } catch (const Error& error) {
      if (error.status() != Status::fenced) throw;
    }
    namesake_.reset();
    writer_.take_over_name();  // If a later attempt of our job has been here, this says so at once.
    if (std::chrono::steady_clock::now() >= deadline)
      throw Error(Status::unavailable, "timed out waiting for other nbdkits to start");
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % longest_ms));
  }
}

}  // namespace pagepool
