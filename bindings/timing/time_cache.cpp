// Times 64-byte reads of one region, before its seal and after. Every read is checked.
#include <fmt/core.h>

#include <array>
#include <future>
#include <pagepool/pagepool.hpp>
#include <vector>

namespace pagepool {
namespace {

using Clock = std::chrono::steady_clock;
using Record = std::array<uint64_t, 8>;
constexpr uint64_t kRecordsInPage = kPageSize / sizeof(Record);

/// So a read with this timeout fails unless it comes from the cache.
constexpr std::chrono::microseconds kTooShortForAServer{1};

uint64_t scramble(uint64_t number) {
  number = (number ^ (number >> 31U)) * 0x9e3779b97f4a7c15U;
  return number ^ (number >> 29U);
}

Record record_at(uint64_t index) {
  Record record;
  record.fill(scramble(index + 1));
  return record;
}

void fill(Client& client, const Region& region, const std::vector<Record>& records) {
  std::vector<Request> writes;
  for (uint64_t page = 0; page < region.pages; ++page) {
    const auto bytes = std::as_bytes(std::span(records)).subspan(page * kPageSize);
    writes.push_back(Request::write(region, page, bytes.first<kPageSize>()));
  }
  if (!client.run(writes)) throw std::runtime_error("cannot fill the region");
}

void warm_up(Client& client, const Region& region) {
  std::array<std::byte, kPageSize> bytes{};
  for (uint64_t page = 0; page < region.pages; ++page) {
    if (!client.read(region, page, bytes).ok()) throw std::runtime_error("cannot read the region");
  }
}

/// Nanoseconds for each blocking read in the first `pages`. As in a walk of a graph, each read's place
/// depends on the bytes of the last, so the processor cannot overlap them.
double time_reads(Client& client, const Region& region, uint64_t pages, uint64_t count, uint64_t seed,
                  std::chrono::microseconds timeout = kTooShortForAServer) {
  Record record{seed};
  const auto start = Clock::now();
  for (uint64_t done = 0; done < count; ++done) {
    const uint64_t index = scramble(record[0] + done) % (pages * kRecordsInPage);
    const auto offset = static_cast<uint32_t>(index % kRecordsInPage * sizeof(Record));
    Request read = Request::read_range(region, index / kRecordsInPage, offset,
                                       std::as_writable_bytes(std::span(record)));
    read.timeout = timeout;
    if (client.run(read) != Status::ok || record != record_at(index))
      throw std::runtime_error(fmt::format("record {} is wrong: {}", index, to_string(read.status)));
  }
  return std::chrono::duration<double, std::nano>(Clock::now() - start).count() / static_cast<double>(count);
}

/// The same reads from a plain array, which shows how much of their time is the memory's.
double time_array(const std::vector<Record>& records, uint64_t count) {
  Record record{};
  const auto start = Clock::now();
  for (uint64_t done = 0; done < count; ++done) {
    const uint64_t index = scramble(record[0] + done) % records.size();
    record = records[index];
    if (record != record_at(index)) throw std::runtime_error("the array is wrong");
  }
  return std::chrono::duration<double, std::nano>(Clock::now() - start).count() / static_cast<double>(count);
}

double time_threads(Client& client, const Region& region, uint64_t count, unsigned threads) {
  std::vector<std::future<double>> running;
  for (unsigned thread = 0; thread < threads; ++thread) {
    running.push_back(std::async(
        std::launch::async, [&, thread] { return time_reads(client, region, region.pages, count, thread); }));
  }
  double slowest = 0;
  for (std::future<double>& one : running) slowest = std::max(slowest, one.get());
  return slowest;
}

void report(const char* name, double value) { fmt::print("{} {:.1f}\n", name, value); }

void run(uint64_t pages, uint64_t count, unsigned threads) {
  Client client({.timeout = std::chrono::minutes(1)});
  const Region region = client.create_region("time-cache", pages);
  std::vector<Record> records(pages * kRecordsInPage);
  for (uint64_t index = 0; index < records.size(); ++index) records[index] = record_at(index);
  fill(client, region, records);
  report("array_ns", time_array(records, count));
  report("unsealed_ns", time_reads(client, region, pages, count / 1000, 1, {}));
  auto start = Clock::now();
  client.seal(region);
  report("seal_ms", std::chrono::duration<double, std::milli>(Clock::now() - start).count());
  start = Clock::now();
  warm_up(client, region);
  report("miss_ns",
         std::chrono::duration<double, std::nano>(Clock::now() - start).count() / static_cast<double>(pages));
  report("cached_1_mib_ns", time_reads(client, region, std::min<uint64_t>(pages, 256), count, 3));
  report("cached_ns", time_reads(client, region, pages, count, 4));
  report("cached_in_threads_ns", time_threads(client, region, count, threads));
  start = Clock::now();
  client.drop_region(region.name);
  report("drop_ms", std::chrono::duration<double, std::milli>(Clock::now() - start).count());
}

}  // namespace
}  // namespace pagepool

int main(int count, char** arguments) {
  try {
    if (count != 4) throw std::runtime_error("usage: time_cache PAGES READS THREADS");
    pagepool::run(std::stoull(arguments[1]), std::stoull(arguments[2]), std::stoul(arguments[3]));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "time_cache: {}\n", error.what());
    return 1;
  }
}
