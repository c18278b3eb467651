#include "service/monitoring/metrics.h"

#include <prometheus/text_serializer.h>

namespace pagepool {

void Metrics::add_sample(const std::string& name, const std::string& help, double value,
                         const Labels& labels) {
  const auto type =
      name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
  auto& family =
      families_.try_emplace(name, prometheus::MetricFamily{"pagepool_" + name, help, type, {}}).first->second;
  family.metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
}

void Metrics::add_endpoint(const Endpoint& endpoint, const Labels& labels) {
  add("links", "Open connections.", endpoint.open_links(), labels);
  add("longest_turn_seconds",
      "The longest that this thread kept its connections waiting, in the last minute or two.",
      seconds(endpoint.loop().longest_turn()), labels);
  for (const auto& [event, count] : endpoint.notes()) {
    Labels with_event = labels;
    with_event.push_back({"event", std::string(event)});
    add("events_total", "Rare events, by name.", count, with_event);
  }
}

void Metrics::merge(const Metrics& other) {
  for (const auto& [name, family] : other.families_) {
    for (const auto& metric : family.metric) add_sample(name, family.help, metric.gauge.value, metric.label);
  }
}

HttpReply Metrics::page() const {
  std::vector<prometheus::MetricFamily> families(families_.size());
  std::ranges::transform(families_, families.begin(), [](const auto& named) { return named.second; });
  return {.type = "text/plain; version=0.0.4; charset=utf-8",
          .body = prometheus::TextSerializer().Serialize(families)};
}

}  // namespace pagepool
