// Look-ups of single keys in a table that is not sealed, beside small reads. A quarter of them miss.
#include <pagepool/hash_table.hpp>

#include "trips/turns.h"

namespace pagepool::trips {
namespace {

void run(const char* pool, uint64_t count) {
  const Options options{.config = pool, .timeout = std::chrono::seconds(10)};
  const HashTable table = HashTable::create("table", "numbers", {.writers = 1}, options);
  std::vector<uint64_t> keys(count);
  std::iota(keys.begin(), keys.end(), 1);
  HashTable::Writer writer = table.writer(0);
  writer.add(keys, keys, 1);
  writer.finish();
  table.merge();
  const auto through = [&](auto look_up) {
    return [&table, count, look_up](uint64_t random) {
      const std::array key{1 + random % (count + count / 3)};
      std::array<uint64_t, 1> value{};
      (table.*look_up)(key, value, {});
      if (value[0] != (key[0] <= count ? key[0] : 0))
        throw std::runtime_error(fmt::format("key {} is wrong", key[0]));
    };
  };
  Client client(options);
  time_in_turn({small_reads(client, "read"),
                {"look_up", through(&HashTable::look_up), {}},
                {"look_up_stored", through(&HashTable::look_up_stored), {}}});
  client.drop_region("read");
  table.drop();
}

}  // namespace
}  // namespace pagepool::trips

int main(int count, char** words) {
  try {
    if (count != 3) throw std::runtime_error("usage: time-look-ups POOL KEYS");
    pagepool::trips::run(words[1], std::stoull(words[2]));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
