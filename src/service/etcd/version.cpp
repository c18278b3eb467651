#include "service/etcd/version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "pagepool/pagepool.hpp"
#include "service/etcd/member_process.h"

namespace pagepool {
namespace {

/// The oldest that etcd's makers recommend. Some earlier ones lose commits when they are killed.
bool is_supported(EtcdVersion version) {
  return (version.series == 4 && version.patch >= 22) || (version.series == 5 && version.patch >= 6);
}

}  // namespace

std::optional<EtcdVersion> EtcdVersion::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar(".-+"));
  EtcdVersion version;
  const bool valid = parts.size() >= 3 && parts[0] == "3" && absl::SimpleAtoi(parts[1], &version.series) &&
                     absl::SimpleAtoi(parts[2], &version.patch);
  return valid ? std::optional(version) : std::nullopt;
}

EtcdVersion supported_etcd_version() {
  constexpr std::string_view kLabel = "etcd Version: ";
  constexpr std::string_view kAdvice = "install etcd 3.4 from 3.4.22 on, or 3.5 from 3.5.6 on";
  const std::string output = output_of({"etcd", "--version"});
  if (!output.starts_with(kLabel))
    throw Error(Status::invalid, fmt::format("etcd is not on PATH, or does not run: {}", kAdvice));
  const std::string text = output.substr(kLabel.size(), output.find('\n') - kLabel.size());
  const auto version = EtcdVersion::parse(text);
  if (!version || !is_supported(*version))
    throw Error(Status::invalid, fmt::format("etcd {} is not supported: {}", text, kAdvice));
  return *version;
}

}  // namespace pagepool
