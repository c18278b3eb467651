#include "tests/support/program.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "runtime/system.h"

namespace pagepool {

TemporaryFolder::TemporaryFolder(const std::filesystem::path& parent) {
  std::string name = parent / "pagepool-test-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make " + name);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  remove_all(path_, ignored);
}

bool has_report(std::string_view text) {
  constexpr std::array kSigns{"Sanitizer", "runtime error:", "broken invariant", "terminate called"};
  return std::ranges::any_of(kSigns, [&](const char* sign) { return text.find(sign) != std::string::npos; });
}

Child::Child(Words words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t files{};
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, (outputs_ / "out").c_str(), O_WRONLY | O_CREAT,
                                   0600);
  posix_spawn_file_actions_addopen(&files, STDERR_FILENO, (outputs_ / "err").c_str(), O_WRONLY | O_CREAT,
                                   0600);
  const int error = posix_spawnp(&pid_, pointers[0], &files, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + words[0]);
}

Child::~Child() {
  signal(SIGKILL);
  const std::string errors = wait().err;
  EXPECT_FALSE(has_report(errors)) << errors;
}

void Child::signal(int number) const {
  if (code_) return;
  kill(pid_, number);
  // Its threads run on until each has taken the signal.
  siginfo_t stop{};
  if (number == SIGSTOP) TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &stop, WSTOPPED | WEXITED | WNOWAIT));
}

std::string Child::out() const { return file_contents(outputs_ / "out"); }
std::string Child::err() const { return file_contents(outputs_ / "err"); }

Finished Child::wait() {
  if (!code_) {
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
    code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return {*code_, out(), err()};
}

Words pagepool_command(const Words& arguments) {
  Words words{PAGEPOOL_PROGRAM};
  words.insert(words.end(), arguments.begin(), arguments.end());
  return words;
}

std::string file_contents(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

bool eventually(const std::function<bool()>& condition, Duration patience) {
  const Instant deadline = clock_now() + patience;
  while (!condition()) {
    if (clock_now() >= deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

}  // namespace pagepool
