#pragma once

#include <map>

#include "runtime/system.h"
#include "tests/support/program.h"

namespace pagepool {

/// A pool of real processes from `pagepool up`, in a folder of its own.
///
/// It goes down with this object, or with the test program if that crashes or is killed. The test fails if a
/// process has broken an invariant or tripped a sanitizer, and a test that failed prints the ends of the
/// logs.
class LocalPool {
 public:
  /// `options` are for `up`. Throws if that fails. Only a pool that is to be stopped needs a `parent` on a
  /// disk: etcd syncs each commit, and a disk that compilers are filling can take seconds.
  explicit LocalPool(const Words& options = {"--servers", "4", "--memory", "256MiB"},
                     const std::filesystem::path& parent = "/dev/shm");
  ~LocalPool();
  LocalPool(const LocalPool&) = delete;
  LocalPool& operator=(const LocalPool&) = delete;

  [[nodiscard]] const std::filesystem::path& dir() const { return folder_.path(); }
  [[nodiscard]] std::string config() const { return folder_ / "pool.toml"; }

  /// The program with `arguments` and this pool's --config, for a Child.
  [[nodiscard]] Words command(Words arguments) const;
  Finished run(const Words& arguments) const { return Child(command(arguments)).wait(); }
  /// Runs a command with --json. Throws unless it succeeds.
  nlohmann::json json(Words arguments) const;
  /// Even if the pool is not healthy. Throws if no directory answers.
  [[nodiscard]] nlohmann::json status() const;

  // Names are those of the pid files: "s0", "d0", "etcd0".
  [[nodiscard]] pid_t pid(const std::string& name) const;
  /// After SIGSTOP it returns once every thread has stopped. SIGKILL stands for the loss of a machine, so it
  /// takes a server's memory too.
  void signal(const std::string& name, int number) const;
  /// The folder with the pages of a server that `up` started.
  [[nodiscard]] std::filesystem::path memory_of(const std::string& server) const {
    return memory_.at(server);
  }
  [[nodiscard]] std::string log(const std::string& name) const {
    return file_contents(folder_ / (name + ".log"));
  }
  /// Starts a process again after it has ended.
  void restart(const std::string& name) const { json({"up", "--dir", dir(), "--restart", name}); }
  /// Returns the new server's name.
  std::string add_server(Words options = {}) const;

 private:
  /// Runs `up` with `options`, and returns the processes that it has started.
  nlohmann::json start(Words options) const;
  void check_logs() const;

  TemporaryFolder folder_;
  mutable std::vector<Descriptor> port_locks_;
  mutable std::map<std::string, std::filesystem::path> memory_;
};

}  // namespace pagepool
