#include "runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <memory>
#include <span>

#include "base/check.h"

namespace pagepool::sim {
namespace {

constexpr unsigned kSecondsForOneSeed = 300;

/// What one worker leaves for the parent, even if it dies.
struct Desk {
  struct Count {
    std::array<char, 64> name;
    uint64_t total;
  };

  uint64_t seed;
  uint64_t passed;
  std::array<Count, 512> counts;

  void add(const std::string& name, uint64_t times) {
    auto* count =
        std::ranges::find_if(counts, [&](const Count& c) { return c.total == 0 || name == c.name.data(); });
    POOL_CHECK(count != counts.end() && name.size() < count->name.size(), "no room to count {}", name);
    name.copy(count->name.data(), name.size());
    count->total += times;
  }
};

struct Office {
  std::atomic<uint64_t> taken;
  std::array<Desk, 256> desks;
};

struct Unmap {
  void operator()(Office* office) const { munmap(office, sizeof(Office)); }
};

/// A child process, and the file that takes its stderr so that a failure is printed with its seed.
struct Worker {
  Desk* desk;
  int errors;
};

std::string drain(int file) {
  std::string text(static_cast<size_t>(lseek(file, 0, SEEK_END)), '\0');
  text.resize(static_cast<size_t>(std::max<ssize_t>(pread(file, text.data(), text.size(), 0), 0)));
  close(file);
  return text;
}

[[noreturn]] void work(const Batch& batch, Office& office, const Worker& worker,
                       const std::function<Tally(uint64_t)>& run_seed) {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(worker.errors, STDERR_FILENO);
  for (uint64_t index = office.taken++; index < batch.seeds; index = office.taken++) {
    worker.desk->seed = batch.first + index;
    alarm(kSecondsForOneSeed);
    for (const auto& [name, times] : run_seed(worker.desk->seed)) worker.desk->add(name, times);
    ++worker.desk->passed;
  }
  _exit(0);
}

}  // namespace

BatchResult run_batch(const Batch& batch, const std::function<Tally(uint64_t)>& run_seed) {
  void* memory = mmap(nullptr, sizeof(Office), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  POOL_CHECK(memory != MAP_FAILED, "no memory for the workers");
  const std::unique_ptr<Office, Unmap> office(static_cast<Office*>(memory));
  const std::span desks = std::span(office->desks).first(std::min<size_t>(batch.jobs, office->desks.size()));

  std::map<pid_t, Worker> workers;
  const auto hire = [&](Desk& desk) {
    const Worker worker{&desk, memfd_create("errors", 0)};
    std::fflush(stdout);
    const pid_t pid = fork();
    POOL_CHECK(pid >= 0 && worker.errors >= 0, "cannot start a worker");
    if (pid == 0) work(batch, *office, worker, run_seed);
    workers.emplace(pid, worker);
  };
  for (Desk& desk : desks) hire(desk);

  BatchResult result;
  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(wait(&status));
    if (ended.empty()) continue;
    const std::string errors = drain(ended.mapped().errors);
    if (status == 0) continue;
    Desk& desk = *ended.mapped().desk;
    fmt::print("seed {} failed: {}", desk.seed,
               errors.empty() ? fmt::format("wait status {}\n", status) : errors);
    result.failed.push_back(desk.seed);
    if (result.failed.size() >= batch.most_failures) office->taken = batch.seeds;
    hire(desk);
  }
  for (const Desk& desk : desks) {
    result.passed += desk.passed;
    for (const Desk::Count& count : desk.counts) {
      if (count.total > 0) result.tally[count.name.data()] += count.total;
    }
  }
  return result;
}

}  // namespace pagepool::sim
