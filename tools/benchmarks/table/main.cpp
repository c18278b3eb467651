// One task of bench_table.py. It prints a number that the script sums over the tasks.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "base/check.h"
#include "base/mix.h"
#include "examples/assembler/kmer.h"
#include "pagepool/hash_table.hpp"
#include "valkey.h"

namespace pagepool {
namespace {

struct Task {
  std::string verb;
  uint32_t number = 0;
  uint32_t tasks = 1;
  std::string file;
  uint64_t keys = 0;
  uint64_t updates = 0;
  size_t batch = 16384;
  std::vector<uint16_t> ports;
};

/// The sum of these over all updates is known from the input, and again from the keys and their counts.
uint64_t weight_of(uint64_t key) { return mix_bits(~key); }

/// Gives `counts` the task's share of the 31-mers in its file. With no file it makes keys up, and a tenth of
/// those are among a thousand busy ones.
template <typename Counts>
uint64_t feed(const Task& task, Counts& counts) {
  std::vector<uint64_t> keys;
  uint64_t sum = 0;
  uint64_t position = 0;
  const auto take = [&](uint64_t key) {
    sum += weight_of(keys.emplace_back(key));
    if (keys.size() < task.batch) return;
    counts.add(keys, ++position);
    keys.clear();
  };
  for (uint64_t update = task.number; update < task.updates; update += task.tasks)
    take(mix_bits(update) % (update / task.tasks % 10 == 0 ? 1000 : task.keys) + 1);
  std::ifstream reads(task.file);
  std::string line;
  for (uint64_t number = 0; std::getline(reads, line); ++number) {
    if (number % 4 == 1 && number / 4 % task.tasks == task.number)
      assembler::for_each_kmer(line, 31, [&](assembler::Strand strand) { take(strand.canonical()); });
  }
  counts.add(keys, ++position);
  return sum;
}

/// Also writes each key and its count to the task's file, if it has one.
uint64_t weigh(const Task& task) {
  std::ofstream file(task.file);
  uint64_t sum = 0;
  const auto visit = [&](const HashTable::Entries& entries) {
    for (size_t i = 0; i < entries.size; ++i) {
      const Tally entry{static_cast<const uint64_t*>(entries.keys)[i],
                        static_cast<const uint64_t*>(entries.values)[i]};
      sum += weight_of(entry.key) * entry.count;
      if (file) file.write(reinterpret_cast<const char*>(&entry), sizeof entry);
    }
  };
  HashTable::open_any("kmers").scan(visit, task.number + 1, task.tasks);
  return sum;
}

/// Looks up what feed() gave the table.
struct Reader {
  void add(const std::vector<uint64_t>& keys, uint64_t /*position*/) {
    counts.resize(keys.size());
    table.look_up(keys, counts);
    POOL_CHECK(std::ranges::count(counts, 0) == 0, "a key is missing");
  }

  HashTable table = HashTable::open_any("kmers");
  std::vector<uint64_t> counts;
};

uint64_t run(const Task& task) {
  if (task.verb == "add") {
    const std::string input = fmt::format("{} updates of {} keys", task.updates, task.keys);
    auto writer = HashTable::create("kmers", input, {.writers = task.tasks, .expected_keys = task.keys})
                      .writer(task.number);
    const uint64_t sum = feed(task, writer);
    writer.finish();
    return sum;
  }
  if (task.verb == "valkey") {
    ValkeyCounts counts(task.ports, task.number);
    return feed(task, counts);
  }
  if (task.verb == "look-up") {
    Reader reader;
    return feed(task, reader);
  }
  if (task.verb == "weigh") return weigh(task);
  HashTable::open_any("kmers").seal();
  return 0;
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) {
  pagepool::Task task;
  CLI::App app;
  app.add_option("verb", task.verb)
      ->required()
      ->check(CLI::IsMember({"add", "valkey", "seal", "look-up", "weigh"}));
  app.add_option("number", task.number);
  app.add_option("tasks", task.tasks);
  app.add_option("--file", task.file);
  app.add_option("--keys", task.keys);
  app.add_option("--updates", task.updates);
  app.add_option("--batch", task.batch);
  app.add_option("--ports", task.ports);
  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", pagepool::run(task));
}
