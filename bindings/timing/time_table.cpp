// Usage: time_table c++|c TABLE KEYS
// Counts random keys in a new table, looks them up, checks the counts, and prints the two times in seconds.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <vector>

#include "pagepool/hash_table.h"
#include "pagepool/hash_table.hpp"

namespace pagepool {
namespace {

using Words = std::vector<uint64_t>;

constexpr const char* kInput = "random keys";

void print_seconds(const std::function<void()>& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  fmt::print("{} ", std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

void count_in_cpp(const char* name, const Words& keys, Words& counts) {
  const HashTable table = HashTable::create(name, kInput, {.writers = 1});
  print_seconds([&] {
    HashTable::Writer writer = table.writer(0);
    writer.add(keys, keys.size());
    writer.finish();
  });
  print_seconds([&] { table.look_up(keys, counts); });
  table.drop();
}

void check(pagepool_status status) {
  if (status != PAGEPOOL_OK) throw std::runtime_error(pagepool_last_error());
}

void count_in_c(const char* name, const Words& keys, Words& counts) {
  const pagepool_table_shape shape{.key_size = 8, .value_size = 8, .counts = true, .writers = 1};
  pagepool_table* table = nullptr;
  check(pagepool_table_create_for(name, kInput, &shape, nullptr, &table));
  print_seconds([&] {
    pagepool_writer* writer = nullptr;
    check(pagepool_writer_take(table, 0, &writer));
    check(pagepool_writer_add(writer, keys.data(), nullptr, keys.size(), keys.size()));
    check(pagepool_writer_finish(writer));
    check(pagepool_writer_close(writer));
  });
  print_seconds(
      [&] { check(pagepool_table_look_up(table, keys.data(), keys.size(), counts.data(), nullptr)); });
  check(pagepool_table_drop(table));
  pagepool_table_close(table);
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) {
  using namespace pagepool;
  try {
    if (argc != 4) throw std::runtime_error("usage: time_table c++|c TABLE KEYS");
    Words keys(std::stoul(argv[3]));
    std::ranges::generate(keys, std::mt19937_64(std::random_device{}()));
    Words counts(keys.size());
    (std::string_view(argv[1]) == "c" ? count_in_c : count_in_cpp)(argv[2], keys, counts);
    if (counts != Words(keys.size(), 1)) throw std::runtime_error("a count came back wrong");
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "time_table: {}\n", error.what());
    return 1;
  }
}
