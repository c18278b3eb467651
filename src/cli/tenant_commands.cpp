// tenant, which operators use, and df, which tenants do. docs/reference/tenants.md.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/key_check.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "pagepool/pagepool.hpp"
#include "runtime/require.h"
#include "runtime/tenant_keys.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

struct TenantOptions {
  std::string name;
  uint64_t quota_pages = kNoQuota;
  std::string out;
};

Command::Target tenant_name_target(std::string& name) {
  return {"NAME", "", [&name](const std::string& text) { name = parse_name(text); }};
}

Command::Target quota_target(uint64_t& pages) {
  return {"SIZE", "", [&pages](const std::string& text) {
            pages = text == "none" ? kNoQuota : parse_size(text) / kPageSize;
          }};
}

std::string quota_text(uint64_t pages) { return pages == kNoQuota ? "none" : format_pages(pages); }

/// Never zero, and small enough for any reader of JSON.
uint64_t draw_tenant_number() { return random_value<uint64_t>() >> 11U | 1U; }

TenantKeyId key_id_of(AdminClient& admin, const std::string& name) {
  const json reply = admin.call({{"command", "tenants"}});
  for (const json& tenant : reply.at("tenants")) {
    if (tenant.at("name") == name)
      return {TenantId{tenant.at("id").get<uint64_t>()}, tenant.at("serial").get<uint64_t>()};
  }
  throw Error(Status::invalid, "there is no tenant named " + name);
}

void await_revocation(AdminClient& admin) {
  poll_until(admin, {{"command", "tenants"}, {"await_revoked", true}},
             [](const json& reply) { return reply.at("done") == true; });
}

bool is_file_of_tenant(const TenantOptions& options, PoolId pool) {
  try {
    const Credentials old = load_config(options.out).credentials;
    return old.pool == pool && old.tenant_name == options.name;
  } catch (const Error&) {
    return false;
  }
}

/// Runs `order` between writing the file and putting it in place, so that a bad path changes nothing.
void issue_file(Config config, const TenantOptions& options, TenantKeyId key,
                const std::function<void()>& order) {
  require(options.name != kDefaultTenantName,
          "the default tenant's file is host.toml, and 'pagepool keys' replaces its key");
  require(config.credentials.key(Role::kServer).has_value(),
          "a tenant's key is made from the server key: give --config the pool's pool.toml");
  require(!options.out.empty(), "--out: give the name of a file");
  if (std::filesystem::exists(options.out) && !is_file_of_tenant(options, config.credentials.pool))
    throw Error(Status::exists, fmt::format("{} exists, and is not a file of {}", options.out, options.name));
  require_keys_at_leader(config);
  config.credentials = tenant_credentials(config.credentials, options.name, key);
  const std::string text = format_config(config);
  const DraftFile draft(options.out, 0600);
  write_fully(draft.file(), std::as_bytes(std::span(text)), options.out);
  order();
  draft.publish();
}

Exit report_file(const Invocation& call, const TenantOptions& options, std::string_view news) {
  call.report(
      {{"tenant", options.name}, {"written", options.out}},
      fmt::format("{}Wrote {}, which is all that the programs of {} need.", news, options.out, options.name));
  return Exit::kOk;
}

Exit add_tenant(const Invocation& call, const TenantOptions& options) {
  const Config config = call.config();
  const TenantKeyId key{TenantId{draw_tenant_number()}, draw_tenant_number()};
  issue_file(config, options, key, [&] {
    AdminClient(config).call({{"command", "add_tenant"},
                              {"name", options.name},
                              {"id", raw(key.tenant)},
                              {"serial", key.serial},
                              {"quota_pages", options.quota_pages}});
  });
  return report_file(
      call, options,
      fmt::format("Added {}. Its quota is {}.\n", options.name, quota_text(options.quota_pages)));
}

Exit write_tenant_file(const Invocation& call, const TenantOptions& options) {
  const Config config = call.config();
  AdminClient admin(config);
  issue_file(config, options, key_id_of(admin, options.name), [] {});
  return report_file(call, options, "");
}

Exit rekey_tenant(const Invocation& call, const TenantOptions& options) {
  const Config config = call.config();
  AdminClient admin(config);
  const TenantKeyId key{key_id_of(admin, options.name).tenant, draw_tenant_number()};
  issue_file(config, options, key, [&] {
    admin.call({{"command", "change_tenant"}, {"id", raw(key.tenant)}, {"serial", key.serial}});
  });
  await_revocation(admin);
  return report_file(call, options, "The old key is refused, and the clients that had it are fenced.\n");
}

Exit change_tenant(const Invocation& call, const TenantOptions& options) {
  AdminClient admin(call.config());
  const TenantId id = key_id_of(admin, options.name).tenant;
  admin.call({{"command", "change_tenant"}, {"id", raw(id)}, {"quota_pages", options.quota_pages}});
  call.report({{"tenant", options.name},
               {"quota_pages", options.quota_pages == kNoQuota ? json() : json(options.quota_pages)}},
              fmt::format("The quota of {} is now {}.", options.name, quota_text(options.quota_pages)));
  return Exit::kOk;
}

Exit remove_tenant(const Invocation& call, const TenantOptions& options) {
  AdminClient admin(call.config());
  admin.call({{"command", "remove_tenant"}, {"id", raw(key_id_of(admin, options.name).tenant)}});
  await_revocation(admin);
  call.report({{"removed", options.name}},
              fmt::format("Removed {}. Its key is refused, and its clients are fenced.", options.name));
  return Exit::kOk;
}

Exit list_tenants(const Invocation& call) {
  json tenants = AdminClient(call.config()).call({{"command", "tenants"}}).at("tenants");
  std::sort(tenants.begin(), tenants.end(),
            [](const json& one, const json& other) { return one.at("name") < other.at("name"); });
  std::vector<TextRow> rows{{"TENANT", "QUOTA", "USED", "REGIONS"}};
  for (const json& tenant : tenants) {
    const json& quota = tenant.at("quota_pages");
    rows.push_back({printable(tenant.at("name")),
                    quota_text(quota.is_null() ? kNoQuota : quota.get<uint64_t>()),
                    format_pages(tenant.at("used_pages")), printable(tenant.at("regions"))});
  }
  call.report({{"tenants", tenants}}, format_table(rows));
  return Exit::kOk;
}

Exit show_space(const Invocation& call) {
  const SpaceInfo space = Client({call.config_path}).describe_space();
  json result{{"tenant", space.tenant},
              {"quota_pages", space.quota_pages ? json(*space.quota_pages) : json()},
              {"used_pages", space.used_pages},
              {"available_pages", space.available_pages},
              {"shared", json::object()}};
  std::string text = format_table({{"TENANT", "QUOTA", "USED", "AVAILABLE"},
                                   {space.tenant, quota_text(space.quota_pages.value_or(kNoQuota)),
                                    format_pages(space.used_pages), format_pages(space.available_pages)}});
  if (space.quota_pages && space.used_pages + space.available_pages < *space.quota_pages)
    text += "\nThe pool has less room than the quota allows.";
  for (const auto& [region, readers] : space.shares) {
    result["shared"][region] = readers;
    text += fmt::format("\n{} is shared with {}.", region, fmt::join(readers, ", "));
  }
  call.report(result, text);
  return Exit::kOk;
}

}  // namespace

void declare_df(const Command& program) {
  program.subcommand("df", "Show how much of its quota your tenant uses, and what is left").run(show_space);
}

void declare_tenant(const Command& program) {
  constexpr const char* kQuotaHelp = "The most that its regions may add up to, such as 10TB, or none";
  constexpr const char* kOutHelp = "Where to write the tenant's file. This needs the pool's pool.toml";
  auto options = std::make_shared<TenantOptions>();
  const Command tenant = program.subcommand(
      "tenant", "Add, list, change and remove tenants: teams with their own regions and quotas");
  const auto about_one = [&](const char* name, const char* help) {
    return tenant.subcommand(name, help)
        .required("NAME", tenant_name_target(options->name), "The tenant's name");
  };
  about_one("add", "Add a tenant, and write the file that its programs need")
      .required("--quota", quota_target(options->quota_pages), kQuotaHelp)
      .required("--out", options->out, kOutHelp)
      .footer("Example:\n  pagepool tenant add plants --quota 10TB --out plants.toml --config pool.toml")
      .run([options](const Invocation& call) { return add_tenant(call, *options); });
  tenant.subcommand("list", "List the tenants, with their quotas and what they use").run(list_tenants);
  about_one("change", "Change a quota. One below what is in use only stops new pages")
      .required("--quota", quota_target(options->quota_pages), kQuotaHelp)
      .run([options](const Invocation& call) { return change_tenant(call, *options); });
  about_one("file", "Write a tenant's file again, as after a change of the server key or the directories")
      .required("--out", options->out, kOutHelp)
      .run([options](const Invocation& call) { return write_tenant_file(call, *options); });
  about_one("rekey", "Replace a tenant's key, and fence every client that has the old one")
      .required("--out", options->out, kOutHelp)
      .run([options](const Invocation& call) { return rekey_tenant(call, *options); });
  about_one("remove", "Remove a tenant that has no regions, and fence its clients")
      .run([options](const Invocation& call) { return remove_tenant(call, *options); });
}

}  // namespace pagepool
