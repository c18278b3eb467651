// The directory's replies, as text for people.
#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace pagepool {

using TextRow = std::vector<std::string>;

/// Aligned columns, with no newline at the end.
[[nodiscard]] std::string format_table(const std::vector<TextRow>& rows);
/// A value for a terminal: "-" for null, and no control characters, since clients choose their own names.
[[nodiscard]] std::string printable(const nlohmann::json& value);
/// The items of a list, printable and with commas between them.
[[nodiscard]] std::string names_in(const nlohmann::json& list);
[[nodiscard]] std::string format_pages(uint64_t pages);
/// For an object that gives a number of pages for each region.
[[nodiscard]] std::string list_pages(const nlohmann::json& regions);
/// What a dry run says that giving up on `servers` would cost.
[[nodiscard]] std::string describe_losses(const std::string& servers, const nlohmann::json& losses);
/// In the local time zone, to the second.
[[nodiscard]] std::string format_time(std::chrono::system_clock::time_point time);
/// Bytes a second, in the decimal units in which rates are typed: "400 MB/s".
[[nodiscard]] std::string format_rate(double rate);

[[nodiscard]] std::string describe_status(const nlohmann::json& status);
/// What the setting `bare_metal` means for reads.
[[nodiscard]] std::string describe_bare_metal(bool declared);
[[nodiscard]] std::string describe_drain(const nlohmann::json& drain);
[[nodiscard]] std::string describe_restart(const nlohmann::json& restart);
[[nodiscard]] std::string describe_rebalance(const nlohmann::json& rebalance);

}  // namespace pagepool
