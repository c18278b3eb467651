#pragma once

#include <fmt/core.h>

#include <charconv>
#include <cstdlib>

#include "protocol/names.h"
#include "runtime/require.h"

namespace pagepool {

/// The job that a program has given, or else inherited. It is empty if there is none.
[[nodiscard]] inline std::string job_name(const Options& options) {
  const char* inherited = std::getenv("PAGEPOOL_JOB");  // NOLINT(concurrency-mt-unsafe): we never set it.
  std::string job = options.job.empty() && inherited != nullptr ? inherited : options.job;
  require(job.empty() || is_valid_name(job), fmt::format("a job's name, as in PAGEPOOL_JOB, {}", kNameRule));
  require(is_utf8(job), "a job's name, as in PAGEPOOL_JOB, must be UTF-8");
  return job;
}

/// Zero unless the environment says.
[[nodiscard]] inline uint64_t attempt_of_job() {
  const char* inherited = std::getenv("PAGEPOOL_ATTEMPT");  // NOLINT(concurrency-mt-unsafe): likewise.
  const std::string_view text = inherited != nullptr ? inherited : "";
  uint64_t attempt = 0;
  if (text.empty()) return attempt;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), attempt);
  require(error == std::errc{} && end == text.end() && attempt > 0,
          "PAGEPOOL_ATTEMPT must be a whole number from 1 up");
  return attempt;
}

}  // namespace pagepool
