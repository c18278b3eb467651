#include "cli/parking_errands.h"

#include <fmt/core.h>

#include <future>
#include <thread>

#include "cli/admin_client.h"
#include "cli/daemon.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

std::string describe_copy(uint64_t bytes, Instant began) {
  return fmt::format("{} in {:.2f} s", format_size(bytes),
                     std::chrono::duration<double>(clock_now() - began).count());
}

bool is_distrusted(std::span<const ShardStats> shards) {
  return std::ranges::any_of(shards, &ShardStats::keeps_distrusted_memory);
}

/// False, with the memory as it was, if the file is damaged.
bool replace_memory(const Parking& parking, uint64_t stop, const Endpoint::Log& log) {
  try {
    parking.verify();
    parking.unpark(stop);
    return true;
  } catch (const DamagedParking& problem) {
    log(fmt::format("its parked memory is damaged too: {}", problem.what()));
    return false;
  }
}

bool replace_old_memory(const Parking& parking, uint64_t stop, const Endpoint::Log& log) {
  log(fmt::format("its memory is older than {}, so it reads that back", parking.path().string()));
  return replace_memory(parking, stop, log);
}

/// No shard runs during parking, so none could be told. One client goes on with the directory that answered.
bool has_stop_ended(AdminClient& admin) {
  try {
    return admin.status(1s).at("stop").is_null();
  } catch (const std::exception& /*no_answer*/) {
    return false;
  }
}

void replace_file(const Parking& parking, const std::vector<Vintage>& vintages, uint64_t stop,
                  AdminClient& admin, const Endpoint::Log& log) {
  log(fmt::format("the pool is stopped, so it parks its memory in {}", parking.path().string()));
  const std::stop_source cancel;
  try {
    const Instant began = clock_now();
    auto bytes = std::async(std::launch::async, [&] {
      return parking.park(stop, kStretchesInPiece, cancel.get_token(), vintages);
    });
    while (bytes.wait_for(1s) == std::future_status::timeout) {
      if (!cancel.stop_requested() && has_stop_ended(admin)) cancel.request_stop();
    }
    log(fmt::format("has parked {}", describe_copy(bytes.get(), began)));
  } catch (const std::runtime_error& problem) {
    parking.discard();
    if (cancel.stop_requested()) return log("parks no more, since the stop is cancelled");
    log(fmt::format("cannot park its memory, and will try again: {}", problem.what()));
    std::this_thread::sleep_for(1s);
  }
}

}  // namespace

Prevails what_prevails(const Parking& parking, std::span<const ShardStats> shards) try {
  const auto parked = parking.vintages();
  return parked ? which_prevails(shards, *parked) : Prevails::kMemory;
} catch (const std::runtime_error& /*cannot_be_opened*/) {
  return Prevails::kNeither;
}

bool is_outdone(const Parking& parking, std::span<const ShardStats> shards) {
  if (!is_distrusted(shards)) return what_prevails(parking, shards) == Prevails::kFile;
  const Parked parked = parking.state();
  return parked.stop != 0 || parked.is_unparked;
}

void OldParkedFile::review(std::span<const ShardStats> shards) try {
  const FileIdentity file = parking_.file_identity();
  if (!is_admitted(shards) || reviewed_ == file) return;
  const bool is_first = !std::exchange(reviewed_, file);
  const auto vintages = parking_.vintages();
  // A pool with an old table soon has later ids too, and only pages that are shown to it make it halt.
  const bool is_known = std::get<0>(file) == std::get<0>(known_) && std::get<1>(file) == std::get<1>(known_);
  is_foreign_ =
      vintages && !(is_known && (vintages->empty() ? is_as_in_memory_ : have_outlived(shards, *vintages)));
  if (is_foreign_) {
    log_(fmt::format("keeps {}, which may have pages that this pool has never known",
                     parking_.path().string()));
  } else if ((is_first || vintages) && parking_.file_identity() == file) {
    parking_.discard();
  }
} catch (const std::runtime_error& problem) {
  is_foreign_ = true;
  log_(fmt::format("keeps its parked file: {}", problem.what()));
}

void unpark(const Parking& parking, const Endpoint::Log& log) {
  report_ready();  // This takes minutes, and so may the other servers, which it then waits for.
  log(fmt::format("reads its memory back from {}", parking.path().string()));
  try {
    const Instant began = clock_now();
    log(fmt::format("has read {}", describe_copy(parking.unpark(), began)));
  } catch (const DamagedParking& problem) {
    log(fmt::format("starts empty, because its parked memory is damaged: {}", problem.what()));
  }
}

void read_again(const Parking& parking, std::span<const ShardStats> shards, const Endpoint::Log& log) {
  if (!is_distrusted(shards)) return void(replace_old_memory(parking, 0, log));
  log(fmt::format("distrusts its memory, so it reads {} again", parking.path().string()));
  replace_memory(parking, parking.state().stop, log);
}

void park(const Parking& parking, std::span<const ShardStats> shards, uint64_t stop, const Config& config,
          Bookmark seen, const Endpoint::Log& log) {
  const Prevails prevails = what_prevails(parking, shards);
  if (!parking.has_disk()) {
    log(fmt::format("does not park, because {} may not outlast a power cut. Mount a disk there",
                    parking.path().parent_path().string()));
    return std::this_thread::sleep_for(1s);
  }
  if (prevails == Prevails::kMemory) {
    AdminClient admin(config, seen);
    return replace_file(parking, vintages_of(shards), stop, admin, log);
  }
  if (prevails == Prevails::kFile && replace_old_memory(parking, stop, log)) return;
  log(
      fmt::format("does not park, because {} may have pages that its memory lacks. To park, move that file "
                  "away. To go on from the file, kill the server, remove its memory and start it again",
                  parking.path().string()));
  std::this_thread::sleep_for(1s);
}

}  // namespace pagepool
