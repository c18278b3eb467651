#include "cli/operator/drain_progress.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/operator/text.h"
#include "pagepool/request.hpp"

namespace pagepool {

std::string DrainProgress::update(const nlohmann::json& drain, Instant now) {
  constexpr Duration kWindow = 10s;
  constexpr size_t kBarWidth = 16;
  const Sample sample{now, drain.at("copies_left"), drain.at("copies_sent")};
  const bool paused = drain.at("paused");
  // A new leader counts what was sent from zero.
  if (paused || (!recent_.empty() && sample.sent < recent_.back().sent)) recent_.clear();
  recent_.push_back(sample);
  while (now - recent_.front().time > kWindow) recent_.pop_front();

  const double total = std::max({drain.at("copies_total").get<double>(), sample.left, 1.0});
  const double done = 1 - sample.left / total;
  const std::string bar(static_cast<size_t>(done * kBarWidth), '#');
  return fmt::format("[{:.<{}}] {:3.0f}%  {}{}", bar, kBarWidth, std::floor(100 * done), pace(),
                     describe_drain(drain));
}

// The rate counts bytes really sent. The time left also counts unwritten pages, which move for free.
std::string DrainProgress::pace() const {
  const Sample& first = recent_.front();
  const Sample& last = recent_.back();
  if (last.left == 0 || last.left >= first.left || last.time == first.time) return "";
  const double seconds = std::chrono::duration<double>(last.time - first.time).count();
  const auto to_go = static_cast<uint64_t>(std::ceil(last.left / (first.left - last.left) * seconds));
  return fmt::format("{}, {}:{:02} to go, ", format_rate((last.sent - first.sent) * kPageSize / seconds),
                     to_go / 60, to_go % 60);
}

}  // namespace pagepool
