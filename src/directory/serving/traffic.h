#pragma once

#include "directory/serving/job_traffic.h"
#include "directory/serving/region_times.h"

namespace pagepool::directory {

/// The accesses that clients have reported in the last five to ten seconds, by job, server and region.
/// It also notes which regions are in use.
class Traffic {
 public:
  /// A job's counts are exact. Those of servers and regions are estimates, and only their ratios have
  /// meaning.
  struct Window {
    Instant start{};
    std::map<std::string, JobTraffic> jobs;
    std::map<ServerId, WaitCounts> servers;  ///< By the page's primary.
    std::map<uint32_t, WaitCounts> regions;
  };

  Traffic(const Term& term, RegionTimes& times)
      : term_(term), times_(times), earlier_{term.now()}, latest_{term.now()} {}

  void on_presence(const std::string& job, const Presence& presence);
  void on_report(const Report& report);
  void run();
  [[nodiscard]] Window recent() const;

 private:
  void add_sample(PageKey key, std::span<const uint32_t> waits, size_t first_bucket, uint64_t weight);

  const Term& term_;
  RegionTimes& times_;
  Window earlier_;
  Window latest_;
};

}  // namespace pagepool::directory
