// Runs build/pagepool from tests.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace pagepool {

using Words = std::vector<std::string>;

/// A new folder, which goes with all that is in it.
class TemporaryFolder {
 public:
  explicit TemporaryFolder(const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  ~TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::string operator/(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

struct Finished {
  int code = 0;  ///< The exit code, or 128 plus the signal.
  std::string out;
  std::string err;
};

/// Whether a process that printed `text` has tripped a sanitizer or broken an invariant. Its exit code does
/// not tell: TSan reports and carries on, and ASan exits with 1, as a refused command does.
[[nodiscard]] bool has_report(std::string_view text);

/// A program that runs beside the test, and is killed if it outlives this object. The test fails if it has
/// printed a report.
class Child {
 public:
  explicit Child(Words words);
  ~Child();
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  /// What it has printed so far.
  [[nodiscard]] std::string out() const;
  [[nodiscard]] std::string err() const;
  Finished wait();

 private:
  TemporaryFolder outputs_;
  pid_t pid_ = 0;
  std::optional<int> code_;
};

/// `arguments` behind the path of the program.
[[nodiscard]] Words pagepool_command(const Words& arguments);
inline Finished run_pagepool(const Words& arguments) { return Child(pagepool_command(arguments)).wait(); }

[[nodiscard]] std::string file_contents(const std::filesystem::path& path);

/// Whether `condition` comes true in time. The wait is long, because it only bounds a test that fails.
[[nodiscard]] bool eventually(const std::function<bool()>& condition, Duration patience = 60s);

}  // namespace pagepool
