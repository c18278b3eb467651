#include "tests/etcd/etcd_trio.h"

#include <fmt/core.h>

#include <iostream>

namespace pagepool {
namespace {

template <typename Call>
StoreAnswer until_known(Call call) {
  StoreAnswer answer;
  if (!eventually([&] { return (answer = call()).outcome != StoreOutcome::kUnknown; })) {
    throw std::runtime_error("etcd does not answer");
  }
  return answer;
}

}  // namespace

EtcdTrio::EtcdTrio() : cluster_(write_config(), [](std::string_view /*line*/) {}), client_(cluster_) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  for (size_t i = 0; i < members_.size(); ++i) start(i);
  EXPECT_TRUE(all_serve());
}

void EtcdTrio::TearDown() {
  for (const auto& member : members_) {
    if (member && HasFailure()) std::cerr << member->err() << '\n';
  }
}

Config EtcdTrio::write_config() {
  Config config{.credentials = generate_credentials()};
  const auto next = [this] { return Address{"localhost", ports_.take(1)}; };
  for (size_t i = 0; i < 3; ++i) {
    config.directories.push_back({.name = name(i),
                                  .address = next(),
                                  .etcd_client = next(),
                                  .etcd_peer = next(),
                                  .etcd_data = folder_ / name(i)});
  }
  write_text(folder_ / "pool.toml", format_config(config));
  return config;
}

Words EtcdTrio::start_command(size_t member) const {
  return pagepool_command({"etcd", "--config", folder_ / "pool.toml", "--name", name(member)});
}

Words EtcdTrio::with_etcd_in(const std::filesystem::path& programs, size_t member) const {
  Words words{"sh", "-c", R"(PATH="$0:$PATH" exec "$@")", programs};
  std::ranges::copy(start_command(member), std::back_inserter(words));
  return words;
}

Words EtcdTrio::unguarded_command(size_t member) const {
  const DirectoryEntry& own = cluster_.members.at(member);
  const std::string tls = MemberFolders(own.etcd_data).tls;
  Words words = voter_command(cluster_, own);
  words.insert(words.end(), {"--listen-client-urls=" + url_of({kLoopback, own.etcd_client.port}),
                             "--listen-peer-urls=" + url_of({kLoopback, own.etcd_peer.port}),
                             "--cert-file=" + tls + "/cert.pem", "--key-file=" + tls + "/key.pem",
                             "--trusted-ca-file=" + tls + "/ca.pem"});
  return words;
}

void EtcdTrio::start(size_t member, const Words& options) {
  Words words = start_command(member);
  words.insert(words.end(), options.begin(), options.end());
  members_.at(member).emplace(words);
}

void EtcdTrio::kill(size_t member) {
  members_.at(member).reset();
  await_release(cluster_.members.at(member).etcd_client.port);
  await_release(cluster_.members.at(member).etcd_peer.port);
}

// The first child relays the log.
pid_t EtcdTrio::front_of(size_t member) {
  const std::string children =
      file_contents(fmt::format("/proc/{0}/task/{0}/children", process(member).pid()));
  return std::stoi(children.substr(children.find(' ')));
}

bool EtcdTrio::says(size_t member, const std::string& words) const {
  return eventually([&] { return members_.at(member)->err().find(words) != std::string::npos; });
}

EtcdGateway EtcdTrio::gateway(size_t member) const {
  return {cluster_.members.at(member).etcd_client, EtcdCertificate(cluster_.secret), 1s};
}

bool EtcdTrio::all_serve() const {
  return eventually(
      [this] { return gateway(0).has_quorum() && gateway(1).has_quorum() && gateway(2).has_quorum(); });
}

size_t EtcdTrio::leader() const {
  size_t member = 0;
  EXPECT_TRUE(eventually([&] {
    member = (member + 1) % members_.size();
    const auto status = gateway(member).post("/v3/maintenance/status", nlohmann::json::object());
    return status && status->value("leader", "") == status->at("header").at("member_id");
  }));
  return member;
}

void EtcdTrio::save_disk(size_t member) const {
  signal(member, SIGSTOP);
  EXPECT_EQ(Child({"cp", "-a", disk(member), folder_ / "saved"}).wait().code, 0);
  signal(member, SIGCONT);
}

void EtcdTrio::restore_disk(size_t member) const {
  remove_all(disk(member));
  rename(folder() / "saved", disk(member));
}

StoreAnswer EtcdTrio::commit(const StoreTransaction& transaction) {
  return until_known([&] { return client_.commit(transaction); });
}

StoreAnswer EtcdTrio::read(const StoreRead& range) {
  return until_known([&] { return client_.read(range); });
}

std::optional<std::string> EtcdTrio::get(const std::string& key) {
  const StoreAnswer answer = read({{key, key + " "}});
  if (answer.found.empty()) return std::nullopt;
  return answer.found[0].value;
}

}  // namespace pagepool
