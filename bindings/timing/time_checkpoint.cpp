// Usage: time_checkpoint c++|c checkpoint REGION FOLDER, or time_checkpoint c++|c restore FOLDER REGION
// Prints the seconds that the call took.
#include <fmt/core.h>

#include <chrono>

#include "pagepool/pagepool.h"
#include "pagepool/pagepool.hpp"

namespace {

void print_time(const std::function<void()>& call) {
  const auto start = std::chrono::steady_clock::now();
  call();
  fmt::print("{}\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

void time_c(bool saves, const char* from, const char* to) {
  const auto check = [](pagepool_status status) {
    if (status != PAGEPOOL_OK) throw std::runtime_error(pagepool_last_error());
  };
  pagepool_client* client = nullptr;
  check(pagepool_connect(nullptr, &client));
  print_time(
      [&] { check((saves ? pagepool_checkpoint : pagepool_restore)(client, from, to, nullptr, nullptr)); });
  pagepool_close(client);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (argc != 5) throw std::runtime_error("usage: time_checkpoint c++|c checkpoint|restore FROM TO");
    const bool saves = std::string_view(argv[2]) == "checkpoint";
    if (std::string_view(argv[1]) == "c") {
      time_c(saves, argv[3], argv[4]);
    } else {
      pagepool::Client client;
      print_time([&] { saves ? client.checkpoint(argv[3], argv[4]) : client.restore(argv[3], argv[4]); });
    }
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "time_checkpoint: {}\n", error.what());
    return 1;
  }
}
