#include "world/describe.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

namespace pagepool::sim {
namespace {

template <typename T>
std::string show(const T& value) {
  if constexpr (std::is_same_v<T, Range> || std::is_same_v<T, Placement>) {
    return describe(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return fmt::format("'{}'", value);
  } else if constexpr (std::is_same_v<T, Instant>) {
    return fmt::format("@{}", show(value.time_since_epoch()));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}us", value / 1us);
  } else if constexpr (std::is_same_v<T, ShardId>) {
    return fmt::format("n{}", raw(value));
  } else if constexpr (std::is_same_v<T, Epoch>) {
    return fmt::format("e{}", raw(value));
  } else if constexpr (std::is_same_v<T, ClientId>) {
    return fmt::format("h{}", raw(value));
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("#{}", raw(value));
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    constexpr uint64_t kLikelyRegions = 256;
    const bool is_key = region_of(value) > 0 && region_of(value) < kLikelyRegions;
    return is_key ? describe_page(value) : fmt::to_string(value);
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(value);
  } else if constexpr (codec::Collection<T>) {
    std::vector<std::string> items;
    items.reserve(value.size());
    for (const auto& item : value) items.push_back(show(item));
    return fmt::format("[{}]", fmt::join(items, " "));
  } else {
    std::vector<std::string> fields;
    boost::pfr::for_each_field(value, [&](const auto& field) { fields.push_back(show(field)); });
    return fmt::format("{{{}}}", fmt::join(fields, " "));
  }
}

}  // namespace

std::string name_of(const Frame& frame) {
  std::string name = "::Unknown";
  dispatch_any(frame, [&](const auto& message) { name = boost::core::demangle(typeid(message).name()); });
  return name.substr(name.rfind(':') + 1);
}

std::string describe(const Frame& frame) {
  std::string text = name_of(frame);
  dispatch_any(frame, [&](const auto& message) { text += show(message); });
  return text;
}

std::string describe(const Placement& placement) {
  if (!placement.exists()) return "(dropped)";
  std::string text =
      fmt::format("({} primary_since={}", show(placement.epoch), show(placement.primary_since));
  const auto add = [&]<typename T>(std::string_view label, const T& value) {
    if (value != T{}) text += fmt::format(" {}={}", label, show(value));
  };
  if (placement.condition != Condition::kServed) {
    text += placement.condition == Condition::kLost ? " lost" : " merging";
  }
  add("primary", placement.primary);
  add("backup", placement.backup);
  add("incoming", placement.incoming);
  add("target", placement.target);
  add("since", placement.since);
  add("lineage", placement.lineage);
  add("sources", placement.sources);
  return text + ")";
}

std::string describe(Range range) {
  if (range == kEverything) return "everything";
  return fmt::format("{}..{}", describe_page(range.first), page_of(range.end));
}

std::string describe_page(PageKey key) { return fmt::format("{}:{}", region_of(key), page_of(key)); }

}  // namespace pagepool::sim
