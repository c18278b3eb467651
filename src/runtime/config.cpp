#include "runtime/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <cstdlib>
#include <set>
#include <sstream>

#include "pagepool/pagepool.hpp"
#include "runtime/settings_table.h"
#include "runtime/system.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

constexpr std::array<std::pair<const char*, Address DirectoryEntry::*>, 4> kAddressFields{
    {{"address", &DirectoryEntry::address},
     {"http", &DirectoryEntry::http},
     {"etcd_client", &DirectoryEntry::etcd_client},
     {"etcd_peer", &DirectoryEntry::etcd_peer}}};

/// The parser recurses for each part of a dotted key, and its own limit on nesting does not count those.
constexpr size_t kMostDots = 4096;

constexpr const char* kMisplacedFlag = "require_agent belongs at the top of the file, before any [table]";

/// The error leaves the text out, since it may be most of a key.
template <typename Value>
Value parse_hex(std::string_view text) {
  if (text.size() != 2 * sizeof(Value) || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    throw Error(Status::invalid,
                fmt::format("expected {} hexadecimal digits, as `pagepool init` writes", 2 * sizeof(Value)));
  }
  Value value{};
  std::memcpy(&value, absl::HexStringToBytes(std::string(text)).data(), sizeof value);
  return value;
}

std::string format_hex(const auto& value) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(&value), sizeof value});
}

std::string toml_string(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

const char* spare_table(const Credentials& credentials) {
  return credentials.spares_are_previous ? "previous_keys" : "next_keys";
}

std::string format_keys(const char* table, const Keys& keys) {
  std::string text = fmt::format("\n[{}]\n", table);
  for (const Role role : kRoles) {
    if (const auto& key = keys.at(raw(role)))
      text += fmt::format("{} = \"{}\"\n", name_of(role), format_hex(*key));
  }
  return text;
}

/// Turns the tables of one file into a Config. Whatever it does not expect is an error at that line.
class ConfigReader {
 public:
  explicit ConfigReader(std::filesystem::path path) : path_(std::move(path)) {}

  Config read() {
    const toml::table root = parse_file();
    allow_only(root,
               {"pool", "require_agent", "keys", "next_keys", "previous_keys", "directory", "settings"});
    Config config;
    config.credentials = read_credentials(root);
    if (const toml::node* flag = root.get("require_agent")) {
      if (!flag->is_boolean()) refuse(flag->source(), "require_agent: expected true or false");
      config.require_agent = flag->as_boolean()->get();
    }
    const toml::node& directories = required(root, "directory");
    if (!directories.is_array_of_tables())
      refuse(directories.source(), "write each directory as [[directory]]");
    for (const toml::node& entry : *directories.as_array())
      config.directories.push_back(read_directory(*entry.as_table()));
    if (root.contains("settings")) config.settings = read_settings(section(root, "settings"));
    return config;
  }

 private:
  [[noreturn]] void refuse(const toml::source_region& where, std::string_view cause) const {
    throw Error(Status::invalid, fmt::format("{}:{}: {}", path_.string(), where.begin.line, cause));
  }

  /// Runs `work`, and adds the place to any Error that it throws.
  auto at(const toml::source_region& where, std::string_view prefix, const auto& work) const {
    try {
      return work();
    } catch (const Error& error) {
      refuse(where, fmt::format("{}{}", prefix, error.what()));
    }
  }

  [[nodiscard]] toml::table parse_file() const {
    const std::string text = read_text(path_);
    if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
      throw Error(Status::invalid, path_.string() + " is saved as UTF-16, and must be UTF-8");
    }
    toml::source_region place{.begin = {.line = 1}};
    size_t dots = 0;
    for (const char letter : text) {
      if (letter == '\n') ++place.begin.line;
      if (letter == '.' && ++dots > kMostDots)
        refuse(place, fmt::format("a pool's file may have at most {} dots", kMostDots));
    }
    try {
      return toml::parse(text);
    } catch (const toml::parse_error& error) {
      refuse(error.source(), error.description());
    }
  }

  void allow_only(const toml::table& table, const std::vector<std::string_view>& names) const {
    for (const auto& [key, node] : table) {
      if (std::ranges::find(names, key.str()) != names.end()) continue;
      if (key.str() == "require_agent") refuse(key.source(), kMisplacedFlag);
      refuse(key.source(), fmt::format("'{}' does not belong here, where the names are {}.{}", key.str(),
                                       fmt::join(names, ", "), suggestion(key.str(), names)));
    }
  }

  [[nodiscard]] const toml::node& required(const toml::table& table, std::string_view name) const {
    const toml::node* node = table.get(name);
    if (node == nullptr) refuse(table.source(), fmt::format("'{}' is missing", name));
    return *node;
  }

  [[nodiscard]] const toml::table& section(const toml::table& root, std::string_view name) const {
    const toml::node& node = required(root, name);
    if (!node.is_table()) refuse(node.source(), fmt::format("expected a [{}] table", name));
    return *node.as_table();
  }

  [[nodiscard]] auto field(const toml::table& table, std::string_view name, const auto& parse) const {
    const toml::node& node = required(table, name);
    if (!node.is_string()) refuse(node.source(), fmt::format("{}: expected text in quotes", name));
    return at(node.source(), fmt::format("{}: ", name), [&] { return parse(node.as_string()->get()); });
  }

  [[nodiscard]] Keys read_keys(const toml::table& table, std::set<Key>& seen) const {
    allow_only(table, {"host", "operator", "server"});
    Keys keys;
    for (const Role role : kRoles) {
      if (!table.contains(name_of(role))) continue;
      const Key key = field(table, name_of(role), parse_hex<Key>);
      if (!seen.insert(key).second)
        refuse(table.get(name_of(role))->source(), "each role needs a key of its own");
      keys.at(raw(role)) = key;
    }
    return keys;
  }

  [[nodiscard]] Credentials read_credentials(const toml::table& root) const {
    std::set<Key> seen;
    Credentials credentials{field(root, "pool", parse_hex<PoolId>), read_keys(section(root, "keys"), seen)};
    credentials.spares_are_previous = root.contains("previous_keys");
    if (!credentials.spares_are_previous && !root.contains("next_keys")) return credentials;
    const toml::table& spares = section(root, spare_table(credentials));
    if (credentials.spares_are_previous && root.contains("next_keys"))
      refuse(spares.source(), "a file has [next_keys] or [previous_keys], not both");
    credentials.spare_keys = read_keys(spares, seen);
    for (const Role role : kRoles) {
      if (credentials.spare_key(role) && !credentials.key(role))
        refuse(spares.source(), fmt::format("[keys] has no {} key", name_of(role)));
    }
    return credentials;
  }

  DirectoryEntry read_directory(const toml::table& table) {
    allow_only(table, {"name", "address", "http", "etcd_client", "etcd_peer", "etcd_data"});
    DirectoryEntry entry{field(table, "name", parse_name), field(table, "address", parse_address)};
    claim(table, "name", entry.name);
    for (const auto& [name, member] : kAddressFields) {
      if (!table.contains(name)) continue;
      entry.*member = field(table, name, parse_address);
      // Every machine may serve HTTP on its own loopback. The other addresses are dialled from elsewhere.
      if (member != &DirectoryEntry::http) claim(table, name, format_address(entry.*member));
    }
    if (table.contains("etcd_data")) {
      entry.etcd_data = field(table, "etcd_data", [&](const std::string& text) {
        if (text.empty()) throw Error(Status::invalid, "expected the name of a folder");
        return std::filesystem::path(text);
      });
    }
    return entry;
  }

  void claim(const toml::table& table, std::string_view name, const std::string& value) {
    if (!claimed_.insert(value).second)
      refuse(table.get(name)->source(), fmt::format("{} is used twice", value));
  }

  [[nodiscard]] Settings read_settings(const toml::table& table) const {
    Settings settings;
    for (const auto& item : table) {
      const toml::node& node = item.second;
      if (item.first.str() == "require_agent") refuse(item.first.source(), kMisplacedFlag);
      const SettingEntry& entry =
          *at(item.first.source(), "", [&] { return &find_setting(item.first.str()); });
      at(node.source(), fmt::format("{}: ", entry.name),
         [&] { entry.put(settings, parse_setting(entry, setting_text(entry, node))); });
    }
    at(table.source(), "", [&] { check_settings(settings); });
    return settings;
  }

  static std::string setting_text(const SettingEntry& entry, const toml::node& node) {
    if (node.is_integer()) return std::to_string(node.as_integer()->get());
    if (node.is_boolean() && entry.is_flag()) return entry.text(node.as_boolean()->get() ? 1 : 0);
    if (node.is_string() && entry.is_duration()) return node.as_string()->get();
    const std::string example = entry.text(Settings{});
    throw Error(Status::invalid,
                "expected a value such as " + (entry.is_duration() ? toml_string(example) : example));
  }

  std::filesystem::path path_;
  std::set<std::string> claimed_;
};

std::string format_directory(const DirectoryEntry& entry) {
  std::string text = fmt::format("\n[[directory]]\nname = {}\n", toml_string(entry.name));
  for (const auto& [name, member] : kAddressFields) {
    if ((entry.*member).port != 0)
      text += fmt::format("{} = {}\n", name, toml_string(format_address(entry.*member)));
  }
  if (!entry.etcd_data.empty()) text += fmt::format("etcd_data = {}\n", toml_string(entry.etcd_data));
  return text;
}

}  // namespace

std::vector<Address> Config::directory_addresses() const {
  std::vector<Address> addresses;
  std::ranges::transform(directories, std::back_inserter(addresses), &DirectoryEntry::address);
  return addresses;
}

const DirectoryEntry& Config::directory(std::string_view name) const {
  const auto entry = std::ranges::find(directories, name, &DirectoryEntry::name);
  if (entry == directories.end()) {
    throw Error(Status::invalid, fmt::format("the pool's file has no [[directory]] named '{}'", name));
  }
  return *entry;
}

Config Config::limited_to(Role role) const {
  Config limited = *this;
  for (Keys* keys : {&limited.credentials.keys, &limited.credentials.spare_keys})
    std::fill(keys->begin() + raw(role) + 1, keys->end(), std::nullopt);
  return limited;
}

DirectoryEntry numbered_directory(size_t number, const Address& address,
                                  const std::filesystem::path& data_folder) {
  const auto port = [&](int offset) { return static_cast<uint16_t>(address.port + offset); };
  return {.name = fmt::format("d{}", number),
          .address = address,
          .http = {kLoopback, port(1)},
          .etcd_client = {address.hostname, port(2)},
          .etcd_peer = {address.hostname, port(3)},
          .etcd_data = data_folder / fmt::format("etcd{}", number)};
}

Config load_config_as_written(const std::filesystem::path& path) { return ConfigReader(path).read(); }

Config load_config(const std::filesystem::path& path) {
  if (!path.empty()) {
    Config config = load_config_as_written(path);
    for (DirectoryEntry& entry : config.directories) {
      if (!entry.etcd_data.empty()) entry.etcd_data = absolute(path).parent_path() / entry.etcd_data;
    }
    return config;
  }
  const char* from_environment =
      std::getenv("PAGEPOOL_CONFIG");  // NOLINT(concurrency-mt-unsafe): we never set it.
  if (from_environment == nullptr || *from_environment == '\0') {
    throw Error(Status::invalid, "no pool is named: give its TOML file with --config or PAGEPOOL_CONFIG");
  }
  return load_config(from_environment);
}

std::string format_config(const Config& config) {
  const Credentials& credentials = config.credentials;
  std::string text = fmt::format("pool = \"{}\"\n", format_hex(credentials.pool));
  if (config.require_agent) text += "require_agent = true\n";
  text += format_keys("keys", credentials.keys);
  if (credentials.spare_keys != Keys{}) text += format_keys(spare_table(credentials), credentials.spare_keys);
  for (const DirectoryEntry& entry : config.directories) text += format_directory(entry);
  text += "\n[settings]\n";
  for (const SettingEntry& entry : setting_entries()) {
    const std::string value = entry.text(config.settings);
    if (value == entry.text(Settings{})) continue;
    text += fmt::format("{} = {}\n", entry.name, entry.is_duration() ? toml_string(value) : value);
  }
  return text;
}

std::string format_pool_id(PoolId pool) { return format_hex(pool); }

Credentials generate_credentials() {
  return {random_value<PoolId>(), {random_value<Key>(), random_value<Key>(), random_value<Key>()}};
}

}  // namespace pagepool
