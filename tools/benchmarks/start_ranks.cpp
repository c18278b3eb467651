// Starts processes that all connect and open a region at one moment, as the ranks of a job do, and prints how
// many milliseconds the last one took.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <thread>

#include "pagepool/pagepool.hpp"

namespace {

using Pipe = std::array<int, 2>;

/// Returns once every writer has closed it.
void await_closing(const Pipe& pipe) {
  close(pipe[1]);
  char byte = 0;
  std::ignore = read(pipe[0], &byte, 1);
}

int run_rank(const char* config, const char* region, const Pipe& start, const Pipe& opened) {
  try {
    await_closing(start);
    pagepool::Client client({.config = config});
    client.open_region(region);
    await_closing(opened);
    return 0;
  } catch (const pagepool::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

}  // namespace

int main(int count, char** arguments) {
  using namespace std::chrono;
  Pipe start{};
  Pipe opened{};
  if (count != 4 || pipe(start.data()) != 0 || pipe(opened.data()) != 0) {
    fmt::print(stderr, "usage: start-ranks CONFIG REGION RANKS\n");
    return 2;
  }
  for (int rank = std::stoi(arguments[3]); rank > 0; --rank) {
    if (fork() == 0) _exit(run_rank(arguments[1], arguments[2], start, opened));
  }
  std::this_thread::sleep_for(100ms);
  const auto began = steady_clock::now();
  close(start[1]);
  await_closing(opened);
  fmt::print("{:.1f}\n", duration<double, std::milli>(steady_clock::now() - began).count());
  int failed = 0;
  for (int status = 0; wait(&status) > 0;) failed |= status;
  return failed == 0 ? 0 : 1;
}
