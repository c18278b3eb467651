#include "tests/support/local_pool.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/local/ports.h"
#include "runtime/config.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

/// If process $0 ends and leaves the folder $2, takes its pool down with program $1. It runs as an orphan,
/// because CTest kills every descendant of a test that times out.
constexpr const char* kJanitor =
    R"(while kill -0 "$0" && [ -d "$2" ]; do sleep 1; done; "$1" down --dir "$2" && rm -rf "$2")";

std::string tail_of(const std::string& text, size_t size) {
  return text.substr(text.size() - std::min(size, text.size()));
}

bool has_running_thread(pid_t pid) {
  std::error_code gone;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), gone)) {
    const std::string stat = file_contents(task.path() / "stat");
    const size_t name_end = stat.rfind(") ");
    if (name_end != std::string::npos && stat.find_first_of("RSD", name_end) == name_end + 2) return true;
  }
  return false;
}

/// The program sizes itself by the cores that it may use, and CI keeps a test to two or three. So that shards
/// and threads still meet each other, a test asks for the sizes that suit the machine, up to 20 cores.
long machine_cores() { return std::min(sysconf(_SC_NPROCESSORS_ONLN), 20L); }

Words with_default(Words words, const std::string& option, long value) {
  if (std::ranges::count(words, option) == 0) words.insert(words.end(), {option, std::to_string(value)});
  return words;
}

Words with_shards(const Words& options) {
  const auto given = std::ranges::find(options, "--servers");
  const long servers = given == options.end() ? 4 : std::stol(given[1]);
  return with_default(options, "--shards", machine_cores() >= 4 * servers ? 2 : 1);
}

}  // namespace

LocalPool::LocalPool(const Words& options, const std::filesystem::path& parent) : folder_(parent) {
  Child({"setsid", "--fork", "sh", "-c", kJanitor, std::to_string(getpid()), PAGEPOOL_PROGRAM, dir()}).wait();
  start(with_shards(options));
}

nlohmann::json LocalPool::start(Words options) const {
  options.insert(options.begin(), {"up", "--dir", dir()});
  nlohmann::json processes = json(options).at("processes");
  const std::string pool = format_pool_id(load_config(config()).credentials.pool);
  for (const auto& process : processes) {
    const std::string name = process.at("name");
    const uint16_t port = parse_address(process.at("address").get<std::string>()).port;
    // Once `up` has returned, only a listener keeps other pools off a block of ports, and tests kill those.
    port_locks_.push_back(lock_block_of(port));
    if (process.at("kind") == "server")
      memory_[name] = fmt::format("/dev/shm/pagepool-{}-{}-{}", pool, port, name);
  }
  return processes;
}

LocalPool::~LocalPool() {
  const Finished down = run({"down", "--dir", dir()});
  EXPECT_EQ(down.code, 0) << down.err;
  check_logs();
}

void LocalPool::check_logs() const {
  const bool failed = testing::Test::HasFailure() || std::uncaught_exceptions() > 0;
  for (const auto& entry : std::filesystem::directory_iterator(dir())) {
    if (entry.path().extension() != ".log") continue;
    const std::string text = file_contents(entry.path());
    const std::string name = entry.path().filename();
    if (has_report(text)) {
      ADD_FAILURE() << name << " ends with:\n" << tail_of(text, 16'000);
    } else if (failed) {
      fmt::print(stderr, "--- {} ends with:\n{}", name, tail_of(text, 1500));
    }
  }
}

Words LocalPool::command(Words arguments) const {
  const std::string verb = arguments.empty() ? "" : arguments.front();
  if (verb == "agent")
    arguments = with_default(arguments, "--threads", std::min((machine_cores() + 3) / 4, 4L));
  if (verb == "server")
    arguments = with_default(arguments, "--shards", std::clamp(machine_cores() / 2, 1L, 4L));
  arguments.insert(arguments.begin(), {"--config", config()});
  return pagepool_command(arguments);
}

nlohmann::json LocalPool::json(Words arguments) const {
  arguments.emplace_back("--json");
  const Finished result = run(arguments);
  if (result.code != 0) {
    throw std::runtime_error(
        fmt::format("`{}` gave {}: {}", fmt::join(arguments, " "), result.code, result.err));
  }
  return nlohmann::json::parse(result.out);
}

nlohmann::json LocalPool::status() const {
  const Finished result = run({"status", "--json"});
  nlohmann::json reply = nlohmann::json::parse(result.out);
  if (!reply.contains("servers")) throw std::runtime_error("no status: " + result.err);
  return reply;
}

pid_t LocalPool::pid(const std::string& name) const {
  return std::stoi(file_contents(folder_ / (name + ".pid")));
}

void LocalPool::signal(const std::string& name, int number) const {
  const pid_t process = pid(name);
  if (number == SIGKILL && memory_.contains(name)) remove_all(memory_of(name));
  ASSERT_EQ(kill(process, number), 0) << name;
  // Its threads run on until each has taken the signal.
  for (const Instant end = clock_now() + 60s; number == SIGSTOP && has_running_thread(process);) {
    ASSERT_LT(clock_now(), end) << name << " does not stop";
    std::this_thread::sleep_for(100us);
  }
}

std::string LocalPool::add_server(Words options) const {
  options.emplace_back("--add");
  return start(std::move(options)).at(0).at("name");
}

}  // namespace pagepool
