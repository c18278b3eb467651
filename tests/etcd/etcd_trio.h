#pragma once

#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "cli/local/ports.h"
#include "service/etcd/etcd_client.h"
#include "service/etcd/member_process.h"
#include "tests/support/program.h"

namespace pagepool {

/// Three real etcd members, each started by `pagepool etcd`.
///
/// A LocalPool would not do: its directories write to the store, and `up` waits for members that these tests
/// expect to refuse or wait.
class EtcdTrio : public testing::Test {
 protected:
  EtcdTrio();
  void TearDown() override;

  [[nodiscard]] static std::string name(size_t member) { return "d" + std::to_string(member); }
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path(); }
  [[nodiscard]] const EtcdCluster& cluster() const { return cluster_; }
  [[nodiscard]] EtcdClient& client() { return client_; }
  [[nodiscard]] Words start_command(size_t member) const;
  /// The same, with the folder `programs` first in its PATH.
  [[nodiscard]] Words with_etcd_in(const std::filesystem::path& programs, size_t member) const;
  /// etcd itself, on the member's disk and ports.
  [[nodiscard]] Words unguarded_command(size_t member) const;

  void start(size_t member, const Words& options = {});
  /// Returns once the member can be started again.
  void kill(size_t member);
  void signal(size_t member, int number) const { members_.at(member)->signal(number); }
  [[nodiscard]] Child& process(size_t member) { return members_.at(member).value(); }
  [[nodiscard]] pid_t front_of(size_t member);
  [[nodiscard]] bool says(size_t member, const std::string& words) const;
  [[nodiscard]] EtcdGateway gateway(size_t member) const;
  /// Waits until each of the three serves a linearizable read.
  [[nodiscard]] bool all_serve() const;
  [[nodiscard]] size_t leader() const;

  [[nodiscard]] const std::filesystem::path& disk(size_t member) const {
    return cluster_.members.at(member).etcd_data;
  }
  [[nodiscard]] std::filesystem::path voter(size_t member) const { return MemberFolders(disk(member)).voter; }
  /// One on which nothing listens.
  [[nodiscard]] uint16_t spare_port() { return ports_.take(1); }
  /// Copies the disk of a running member, as a snapshot of its machine would.
  void save_disk(size_t member) const;
  void restore_disk(size_t member) const;

  // These repeat a call until its outcome is known.
  StoreAnswer commit(const StoreTransaction& transaction);
  StoreAnswer read(const StoreRead& range);
  void put(const std::string& key, const std::string& value) {
    commit({"never", std::nullopt, {{key, value}}});
  }
  std::optional<std::string> get(const std::string& key);

 private:
  Config write_config();

  TemporaryFolder folder_;
  PortReservation ports_{10};
  EtcdCluster cluster_;
  EtcdClient client_;
  std::array<std::optional<Child>, 3> members_;
};

}  // namespace pagepool
