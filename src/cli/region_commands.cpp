#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/consent.h"
#include "cli/operator/text.h"
#include "client/bulk/scans.h"
#include "runtime/require.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

struct RegionOptions {
  std::string name;
  Size size;
  std::chrono::seconds expiry{};
  bool if_missing = false;
  std::string reader;
  Consent consent;
};

json describe(const Region& region) {
  return {
      {"name", region.name}, {"id", region.id}, {"pages", region.pages}, {"bytes", region.pages * kPageSize}};
}

Command::Target expiry_target(std::chrono::seconds& expiry) {
  return {"TIME", "", [&expiry](const std::string& text) {
            if (text == "never") return;
            // Elsewhere zero lifts a limit, but here it could be meant as "now".
            require(text != "0" && parse_duration(text) >= 1s, "give a time such as 12h or 7d, or never");
            expiry = std::chrono::ceil<std::chrono::seconds>(parse_duration(text));
          }};
}

/// Empty if it has made none because of --if-missing.
std::optional<Region> make_region(Client& client, const RegionOptions& options) {
  try {
    return client.create_region(options.name, pages_for(options.size.bytes));
  } catch (const Error& error) {
    if (!options.if_missing || error.status() != Status::exists) throw;
    return std::nullopt;
  }
}

Exit keep(const Invocation& call, const Region& region, const RegionOptions& options) {
  if (region.pages != pages_for(options.size.bytes))
    throw Error(Status::exists,
                fmt::format("{} exists, with another size: {}", region.name, format_pages(region.pages)));
  call.report(describe(region), fmt::format("{} exists, and is left as it is.", region.name));
  return Exit::kOk;
}

Exit create(const Invocation& call, const RegionOptions& options) {
  if (options.size.bytes == 0) throw Error(Status::invalid, "--size: a region needs at least one page");
  Client client({call.config_path});
  const std::optional<Region> made = make_region(client, options);
  if (!made) return keep(call, client.open_region(options.name), options);
  const Region& region = *made;
  try {
    if (options.expiry > 0s) client.set_expiry(region, options.expiry);
  } catch (const Error& error) {
    throw Error(error.status(),
                fmt::format("{} is made, but may have no expiry: {}", region.name, error.what()));
  }
  call.report(describe(region), fmt::format("Created {}: {} in {} pages.", region.name,
                                            format_size(region.pages * kPageSize), region.pages));
  return Exit::kOk;
}

Exit grow(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  const Region region = client.grow(client.open_region(options.name), pages_for(options.size.bytes));
  call.report(describe(region), fmt::format("{} now has {} in {} pages.", region.name,
                                            format_size(region.pages * kPageSize), region.pages));
  return Exit::kOk;
}

/// Rounded down, for people: "3 h".
std::string format_span(std::chrono::seconds span) {
  if (span >= 48h) return fmt::format("{} d", span / 24h);
  if (span >= 2h) return fmt::format("{} h", span / 1h);
  return span >= 2min ? fmt::format("{} min", span / 1min) : fmt::format("{} s", std::max(span, 0s) / 1s);
}

Exit expire(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  // Not by opening it, which an unfinished restore does not allow, and which would count as a use.
  const std::vector<RegionInfo> all = client.describe_regions();
  const auto named =
      std::ranges::find_if(all, [&](const auto& info) { return info.region.name == options.name; });
  if (named == all.end()) throw Error(Status::no_region, "there is no region named " + options.name);
  client.set_expiry(named->region, options.expiry);
  const bool expires = options.expiry > 0s;
  call.report({{"name", options.name}, {"expires_in_s", expires ? json(options.expiry.count()) : json()}},
              expires ? fmt::format("{} will be dropped in {}.", options.name, format_span(options.expiry))
                      : fmt::format("{} does not expire.", options.name));
  return Exit::kOk;
}

json describe(const RegionInfo& info) {
  const auto unix_s = [](const auto& time) { return time ? json(time->time_since_epoch() / 1s) : json(); };
  json described = describe(info.region);
  described.update({{"sealed", info.sealed},
                    {"maker", info.maker.empty() ? json() : json(info.maker)},
                    {"made_unix_s", unix_s(info.made)},
                    {"used_unix_s", unix_s(info.used)},
                    {"expires_in_s", info.expires_in ? json(info.expires_in->count()) : json()}});
  return described;
}

TextRow row_of(const RegionInfo& info) {
  const auto now = std::chrono::system_clock::now();
  const char* const state = info.restoring ? "being restored" : "writable";
  return {info.region.name,
          format_pages(info.region.pages),
          std::to_string(info.region.pages),
          info.sealed ? "sealed" : state,
          info.made ? format_time(*info.made) : "-",
          info.used ? format_span(std::chrono::floor<std::chrono::seconds>(now - *info.used)) + " ago" : "-",
          info.expires_in ? "in " + format_span(*info.expires_in) : "never",
          info.maker.empty() ? "-" : info.maker};
}

Exit list(const Invocation& call) {
  std::vector<TextRow> rows{{"NAME", "SIZE", "PAGES", "STATE", "MADE", "LAST USED", "EXPIRES", "MAKER"}};
  json result{{"regions", json::array()}, {"restoring", json::array()}};
  for (const RegionInfo& info : Client({call.config_path}).describe_regions()) {
    result[info.restoring ? "restoring" : "regions"].push_back(describe(info));
    rows.push_back(row_of(info));
  }
  call.report(result, format_table(rows));
  return Exit::kOk;
}

/// Empty if nothing was ever written.
std::optional<std::string> describe_contents(Client& client, const Region& region) {
  try {
    const Bulk bulk{client, region, 2s};
    const uint64_t written = sum_pages(bulk, bulk.all()).written;
    if (written == 0) return std::nullopt;
    return fmt::format("{} written pages ({})", written, format_size(written * kPageSize));
  } catch (const Error& error) {
    // A region is often dropped because some of its pages cannot be had.
    return fmt::format("up to {} ({})", format_size(region.pages * kPageSize), error.what());
  }
}

void drop_with_consent(Client& client, const std::string& name) {
  const std::vector<Region> restores = client.list_unfinished_restores();
  // Its pages are still in the checkpoint, and nobody has it open.
  if (const auto unfinished = std::ranges::find(restores, name, &Region::name); unfinished != restores.end())
    return client.drop_unfinished_restore(*unfinished);
  const Region region = client.open_region(name);
  if (const auto contents = describe_contents(client, region)) {
    Consent::ask(
        fmt::format("Dropping {} destroys {}, and fails every program that has it open.", name, *contents),
        "Drop it?");
  }
  client.drop(region);
}

Exit drop(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  options.consent.must_ask() ? drop_with_consent(client, options.name) : client.drop_region(options.name);
  call.report({{"dropped", options.name}}, fmt::format("Dropped {}.", options.name));
  return Exit::kOk;
}

Exit seal(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  const Region region = client.open_region(options.name);
  if (options.consent.must_ask())
    Consent::ask(fmt::format("Nobody will be able to write to {} again.", region.name), "Seal it?");
  client.seal(region);
  call.report({{"sealed", region.name}}, fmt::format("Sealed {}: it is read-only for good.", region.name));
  return Exit::kOk;
}

Exit set_reader(const Invocation& call, const RegionOptions& options, bool shares) {
  Client client({call.config_path});
  const Region region = client.open_region(options.name);
  shares ? client.share(region, options.reader) : client.unshare(region, options.reader);
  call.report({{"name", region.name}, {"tenant", options.reader}, {"shared", shares}},
              shares ? fmt::format("{} can read it, as {}::{}.", options.reader,
                                   client.describe_space().tenant, region.name)
                     : fmt::format("{} is not shared with {}.", region.name, options.reader));
  return Exit::kOk;
}

}  // namespace

void declare_region(const Command& program) {
  auto options = std::make_shared<RegionOptions>();
  const Command region =
      program.subcommand("region", "Create, grow, list, seal, share and drop regions: named arrays of pages");
  region.subcommand("create", "Reserve room for two copies of a new region, which reads as zeros")
      .required("NAME", options->name, "The region's name")
      .required("--size", options->size, "Such as 1GiB. It is rounded up to whole 4 KiB pages")
      .option("--expire", expiry_target(options->expiry), "Have the pool drop it after so long, such as 7d")
      .flag("--if-missing", options->if_missing, "If it exists with this size, leave it as it is and succeed")
      .run([options](const Invocation& call) { return create(call, *options); });
  region.subcommand("grow", "Add pages of zeros to a region's end, while it is in use")
      .required("NAME", options->name, "The region's name")
      .required("--size", options->size, "Its new size in all, such as 2GiB")
      .run([options](const Invocation& call) { return grow(call, *options); });
  region.subcommand("list", "List the regions, with who made each and when it was last used").run(list);
  region.subcommand("expire", "Have the pool drop a region after a time, even if it is in use then")
      .required("NAME", options->name, "The region's name")
      .required("TIME", expiry_target(options->expiry), "From now, such as 12h or 7d, or never")
      .run([options](const Invocation& call) { return expire(call, *options); });
  region.subcommand("seal", "Make a region read-only for good, so that clients can cache its pages")
      .required("NAME", options->name, "The region's name")
      .flag("--yes", options->consent.given, Consent::kHelp)
      .run([options](const Invocation& call) { return seal(call, *options); });
  region.subcommand("share", "Let another tenant read a region")
      .required("NAME", options->name, "The region's name")
      .required("TENANT", options->reader, "The other tenant's name")
      .run([options](const Invocation& call) { return set_reader(call, *options, true); });
  region.subcommand("unshare", "Stop another tenant from reading a region")
      .required("NAME", options->name, "The region's name")
      .required("TENANT", options->reader, "The other tenant's name")
      .run([options](const Invocation& call) { return set_reader(call, *options, false); });
  region.subcommand("drop", "Discard a region and its pages, for every client")
      .required("NAME", options->name, "The region's name")
      .flag("--yes", options->consent.given, Consent::kHelp)
      .run([options](const Invocation& call) { return drop(call, *options); });
}

}  // namespace pagepool
