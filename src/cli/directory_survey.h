#pragma once

#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "service/etcd/cluster.h"

namespace pagepool {

/// Finds out, for one directory, which of the others run and which etcd members are in a quorum. Operators
/// lack the key to ask etcd themselves. Any thread may call it, and callers who come together share a survey.
class DirectorySurvey {
 public:
  /// `config` gives the pool's file as it is now.
  DirectorySurvey(std::function<Config()> config, std::string own_name)
      : config_(std::move(config)), own_name_(std::move(own_name)) {}

  /// The reply to the `directories` command. Empty while the survey runs, so call again.
  [[nodiscard]] std::optional<std::string> poll();
  /// The same, once it is there.
  [[nodiscard]] std::string await() { return current().get().text(); }

 private:
  struct Result {
    nlohmann::json reply;
    Instant began{};
    Instant ended{};

    [[nodiscard]] std::string text() const;
  };

  [[nodiscard]] std::shared_future<Result> current();
  [[nodiscard]] Result survey() const;

  std::function<Config()> config_;
  std::string own_name_;
  std::mutex mutex_;
  std::shared_future<Result> latest_;  ///< Last, since its end waits for a thread that uses the others.
};

}  // namespace pagepool
