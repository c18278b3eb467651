// One host of the pool. It logs every call and return, on CLOCK_MONOTONIC, into a shared mapping of a file,
// so that the log outlives a SIGKILL. It uses only the public C and C++ interfaces.
//
//   recorder ROLE FOLDER NUMBER SEED PAGES      ROLE is mixed, flood, owner, batches, late, patient, idle, cure or sweep
//
// A page is six cells. Two are words, for additions and swaps. Four are stripes with unaligned ends, each of
// which holds the id of its last writer and then a stream that follows from that id and the page.
#include <fcntl.h>
#include <pagepool/pagepool.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <map>
#include <memory>
#include <pagepool/pagepool.hpp>
#include <random>
#include <semaphore>
#include <string>
#include <thread>
#include <vector>

namespace {

using u64 = uint64_t;
using Page = std::array<unsigned char, PAGEPOOL_PAGE_SIZE>;
using Random = std::mt19937_64;

// An access's kind is its pagepool_operation plus one. checker/history.go has the same numbers.
enum Kind : u64 { kRenew = 32, kStall, kRegionRound, kRegionBreach, kSeal, kDrop, kCheckpoint, kVerify, kRestore,
                  kCount = 42 };
enum Flag : u64 {
  kInDoubt = 1, kResolvable = 2, kGarbled = 4, kAsync = 8, kSweep = 16, kBulk = 32, kBatch = 64, kRestored = 128,
  // 256 and 512 are host.py's.
  kSole = 1024,      // Nothing but its own batch writes its page through this client.
  kMustServe = 2048,  // Every server is up, and nothing moves.
  kPatient = 4096     // Its timeout is a minute.
};

constexpr u64 kWords = 2, kCells = 6;
constexpr u64 kEdges[kCells + 1] = {0, 8, 16, 43, 700, 2051, PAGEPOOL_PAGE_SIZE};

struct Record {
  std::atomic<u64> kind;
  u64 client, id, attempt, page, operand, burst, call, timeout;
  u64 status, flags, version, first, end, expected[kWords], found[kCells], host;
  std::atomic<u64> ret;
};
static_assert(sizeof(Record) == 192);

// All recorders and the nemesis share this file. It steers the load, and the checker never sees it.
struct Board {
  std::atomic<u64> aim_page, aim;  // Set by nemesis.py.
  std::atomic<u64> stage;          // Read by it: 1 just before a seal, and 2 while caches are warm.
  std::atomic<u64> sealing, saving, saving_pace_us, restoring;
  std::atomic<u64> habits, wake;  // Set by cluster.py.
};
enum Habit : u64 { kReuses = 1, kHasty = 2 };
enum Aim : u64 { kRace = 1, kSpray = 2, kLook = 4 };

constexpr u64 kMostRecords = u64{1} << 23;
constexpr u64 kHotPages = 6, kHotSpanNs = 3'000'000'000;
constexpr u64 kAimedPages = 128, kSealedPages = 48, kSavedPages = 600;

Record* records;
Board* board;
std::atomic<u64> record_count, id_count, region_count;
std::atomic<bool> stopping;
u64 number, pages;
std::string folder;

u64 now() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return u64(t.tv_sec) * 1'000'000'000 + u64(t.tv_nsec);
}

u64 mix(u64 x) {
  x = (x ^ (x >> 31)) * 0x9e3779b97f4a7c15;
  return x ^ (x >> 29);
}

u64 new_id() { return number << 40 | ++id_count; }

Record& new_record() {
  const u64 index = record_count++;
  if (index >= kMostRecords) _exit(3);
  return records[index];
}

void note(Kind kind, u64 client, u64 call, u64 status) {
  Record& r = new_record();
  r.client = client, r.call = call, r.status = status;
  r.ret = now();
  r.kind = kind;
}

// The hot pages change every few seconds, which keeps each page's history short. nemesis.py has the same rule.
u64 hot_page(u64 which) { return (now() / kHotSpanNs * 7919 + which * (pages / kHotPages + 1)) % pages; }

// What the write with this id puts in a cell.
u64 value_of(u64 id, u64 cell) { return cell < kWords ? mix(id * 8 + cell) : id; }

void fill_cell(Page& page, u64 cell, u64 value, u64 key) {
  const u64 stream = mix(value ^ mix(key * 8 + cell));
  for (u64 at = kEdges[cell]; at < kEdges[cell + 1]; at += 8) {
    const u64 word = at == kEdges[cell] || value == 0 ? value : mix(stream + at);
    memcpy(&page[at], &word, std::min<u64>(8, kEdges[cell + 1] - at));
  }
}

void fill(Page& page, u64 id, u64 key, u64 first = 0, u64 end = kCells) {
  for (u64 cell = first; cell < end; ++cell) fill_cell(page, cell, value_of(id, cell), key);
}

// Gives the cells' values, and whether every byte follows from them.
bool parse(const Page& page, u64 key, u64 first, u64 end, u64* values) {
  Page expected;
  for (u64 cell = first; cell < end; ++cell) {
    memcpy(&values[cell], &page[kEdges[cell]], 8);
    fill_cell(expected, cell, values[cell], key);
  }
  return memcmp(&page[kEdges[first]], &expected[kEdges[first]], kEdges[end] - kEdges[first]) == 0;
}

// A region, and the recorder's own number for it. That of "main" is zero.
struct Area {
  pagepool_region region{};
  u64 serial = 0;
};

std::string name_of(u64 serial) { return "r" + std::to_string(serial); }

struct Host {
  pagepool_client* client = nullptr;
  std::unique_ptr<pagepool::Client> cpp;  // In place of `client`, since C has no run_unfinished.
  Area main;
  u64 name = new_id(), pool_id = 0;

  Host() {
    for (;; pause_or_leave()) {
      try {
        pagepool::Options options;
        options.name = "pc" + std::to_string(number), options.max_in_flight = 96;
        options.directory_timeout = std::chrono::seconds(2);
        cpp = std::make_unique<pagepool::Client>(options);
        const pagepool::Region region = cpp->open_region("main");
        main.region.id = region.id, main.region.pages = region.pages, pool_id = cpp->id();
        return;
      } catch (const pagepool::Error&) {
      }
    }
  }

  explicit Host(int64_t directory_timeout_ms) {
    const std::string label = "pc" + std::to_string(number);
    const pagepool_options options{nullptr, label.c_str(), 0, directory_timeout_ms, 8192};
    while (pagepool_connect(&options, &client) != PAGEPOOL_OK) pause_or_leave();
    while (pagepool_open_region(client, "main", &main.region) != PAGEPOOL_OK) {
      pause_or_leave();
      renew();
    }
    pagepool_client_id(client, &pool_id);
  }

  static void pause_or_leave() {
    if (stopping) _exit(0);
    usleep(50'000);
  }

  void renew() {
    const u64 call = now();
    pagepool_status status = PAGEPOOL_OK;
    try {
      cpp ? cpp->renew() : void(status = pagepool_renew(client));
    } catch (const pagepool::Error& error) {
      status = pagepool_status(error.status());
    }
    note(kRenew, name, call, status);
    if (status == PAGEPOOL_FENCED) stopping = true;
  }

  // Logs a call on a whole region.
  template <typename Call>
  pagepool_status log(Kind kind, u64 serial, u64 id, Call call) {
    Record& r = new_record();
    r.client = name, r.page = serial << 32, r.id = id, r.call = now();
    r.kind = kind;
    const pagepool_status status = r.status = call(r);
    r.ret = now();
    if (status != PAGEPOOL_OK) printf("%lu of %lu: %s\n", u64{kind}, serial, pagepool_last_error()), fflush(stdout);
    if (status == PAGEPOOL_LEASE_EXPIRED) renew();
    return status;
  }
};

constexpr int kWrites[] = {PAGEPOOL_WRITE,       PAGEPOOL_WRITE,        PAGEPOOL_WRITE_IF,     PAGEPOOL_WRITE_RANGE,
                           PAGEPOOL_WRITE_RANGE, PAGEPOOL_COMPARE_SWAP, PAGEPOOL_COMPARE_SWAP, PAGEPOOL_FETCH_ADD,
                           PAGEPOOL_FETCH_ADD,   PAGEPOOL_FETCH_OR,     PAGEPOOL_FETCH_MIN,    PAGEPOOL_FETCH_MAX};
int any_write(Random& random) { return kWrites[random() % 12]; }
int small_write(Random& random) { return kWrites[3 + random() % 9]; }
int any_read(Random& random) { return random() % 3 != 0 ? PAGEPOOL_READ : PAGEPOOL_READ_RANGE; }
int any_access(Random& random) { return random() % 5 < 2 ? any_read(random) : any_write(random); }

struct Op {
  pagepool_request request{};
  Page page;
  u64 id = 0, attempt = 0, burst = 0, flags = 0, key = 0, first = 0, end = 0, swap[3 * kWords] = {};
  u64 left[kCells] = {};  // What it found in the cells or put there: a guess for the next swap.
  Record* record = nullptr;
  Host* host = nullptr;
  std::counting_semaphore<>* done = nullptr;

  // Conditional writes expect what `last` saw or wrote.
  void prepare(Host& h, const Area& area, int operation, u64 at, int64_t timeout_us, const Op* last = nullptr) {
    const pagepool_region* region = &area.region;
    host = &h, id = new_id(), attempt = burst = flags = 0, key = area.serial << 32 | at;
    const u64 dice = mix(id) >> 8;
    first = dice % kWords, end = first + 1;
    if (operation <= PAGEPOOL_WRITE_IF) first = 0, end = kCells;
    if (operation == PAGEPOOL_READ_RANGE || operation == PAGEPOOL_WRITE_RANGE)
      first = dice % kCells, end = first + 1 + dice / kCells % (kCells - first);
    if (operation == PAGEPOOL_COMPARE_SWAP && dice % 3 == 0) first = 0, end = kWords;
    const u64 offset = kEdges[first], length = kEdges[end] - offset, value = value_of(id, first);
    const u64 version = last != nullptr ? last->request.version : dice % 4;
    for (u64 cell = 0; cell < kCells; ++cell) {
      const u64 guess = last != nullptr ? last->left[cell] : 0;
      const bool within = first <= cell && cell < end;
      if (within && operation == PAGEPOOL_COMPARE_SWAP) {
        swap[cell - first] = guess, swap[cell - first + end - first] = value_of(id, cell);
        swap[cell - first + 2 * (end - first)] = 0xdeadbeef;
      }
      left[cell] = within ? value_of(id, cell) : guess;
    }
    if (operation == PAGEPOOL_READ || operation == PAGEPOOL_READ_RANGE) page.fill(0xee);
    else fill(page, id, key, first, end);
    switch (operation) {
      case PAGEPOOL_READ: request = pagepool_read_request(region, at, page.data()); break;
      case PAGEPOOL_WRITE: request = pagepool_write_request(region, at, page.data()); break;
      case PAGEPOOL_WRITE_IF: request = pagepool_write_if_request(region, at, page.data(), version); break;
      case PAGEPOOL_READ_RANGE: request = pagepool_read_range_request(region, at, offset, &page[offset], length); break;
      case PAGEPOOL_WRITE_RANGE: request = pagepool_write_range_request(region, at, offset, &page[offset], length); break;
      case PAGEPOOL_COMPARE_SWAP: request = pagepool_compare_swap_request(region, at, offset, swap, length); break;
      case PAGEPOOL_FETCH_ADD: request = pagepool_fetch_add_request(region, at, offset, value); break;
      case PAGEPOOL_FETCH_OR: request = pagepool_fetch_or_request(region, at, offset, value & mix(value)); break;
      case PAGEPOOL_FETCH_MIN: request = pagepool_fetch_min_request(region, at, offset, value); break;
      case PAGEPOOL_FETCH_MAX: request = pagepool_fetch_max_request(region, at, offset, value); break;
    }
    request.timeout_us = timeout_us;
    request.user = this;
  }

  void log_call(u64 how) {
    Record& r = *(record = &new_record());
    r.client = host->name, r.host = host->pool_id, r.id = id, r.attempt = attempt++, r.burst = burst;
    r.page = key, r.operand = request.operand, r.flags = flags | how, r.first = first, r.end = end;
    if (request.operation == PAGEPOOL_COMPARE_SWAP) std::copy_n(swap, end - first, r.expected + first);
    r.timeout = u64(request.timeout_us != 0 ? request.timeout_us : 100'000) * 1000;
    r.call = now();
    r.kind = request.operation + 1;
  }

  void log_return(u64 at) {
    Record& r = *record;
    r.status = request.status, r.version = request.version;
    r.flags |= (request.in_doubt ? kInDoubt : u64{0}) | (pagepool_resolvable(&request) ? kResolvable : u64{0});
    if (request.operation == PAGEPOOL_READ || request.operation == PAGEPOOL_READ_RANGE) {
      if (request.status == PAGEPOOL_OK && !parse(page, key, first, end, r.found)) r.flags |= kGarbled;
      std::copy_n(r.found, kCells, left);
    } else if (request.operation == PAGEPOOL_COMPARE_SWAP) {
      std::copy_n(swap + 2 * (end - first), end - first, r.found + first);
      if (request.status <= PAGEPOOL_CONFLICT && request.previous != r.found[first]) r.flags |= kGarbled;
    } else {
      r.found[first] = request.previous;
    }
    r.ret = at;
  }

  void run() {
    log_call(0);
    pagepool_run(host->client, &request);
    log_return(now());
  }
};

void on_done(pagepool_request* request) {
  Op& op = *static_cast<Op*>(request->user);
  if (request != &op.request) op.request = *request;
  op.log_return(now());
  op.done->release();
}

// Submits them in one call, so that their order of submission is that of their ids.
void run_async(Host& host, const std::vector<Op*>& ops) {
  static thread_local std::counting_semaphore<> done(0);
  std::vector<pagepool_request> requests;
  for (Op* op : ops) {
    op->done = &done;
    op->log_call(kAsync);
    requests.push_back(op->request);
  }
  size_t started = 0;
  if (ops.empty()) return;
  for (size_t more = 0; started < ops.size(); started += more) {  // One submit takes writes to 4,096 pages.
    if (pagepool_submit(host.client, &requests[started], ops.size() - started, on_done, &more) != PAGEPOOL_OK) abort();
    if (more == 0) usleep(200);
  }
  pagepool_flush(host.client);
  for (size_t i = 0; i < started; ++i) done.acquire();
}

// Only here do small writes to one page go as one, and share a doubt.
void run_batch(Host& host, const std::vector<Op*>& ops) {
  std::vector<pagepool_request> requests;
  for (Op* op : ops) op->log_call(kBatch), requests.push_back(op->request);
  pagepool_run_batch(host.client, requests.data(), requests.size());
  const u64 at = now();
  for (size_t i = 0; i < ops.size(); ++i) ops[i]->request = requests[i], ops[i]->log_return(at);
}

// Sends writes in doubt again, `rounds` times at most, and deals with a lapsed lease or a fence.
void settle(Host& host, std::vector<Op*> ops, u64 rounds, Random& random) {
  bool fenced = false;
  const bool outwaits_lease = random() % 3 == 0;
  for (u64 round = 0;; ++round) {
    bool expired = false;
    for (const Op* op : ops) {
      expired |= op->request.status == PAGEPOOL_LEASE_EXPIRED;
      fenced |= op->request.status == PAGEPOOL_FENCED;
    }
    if (expired || fenced) usleep(20'000);
    if (expired && random() % 60 == 0) host.renew();  // Seldom, so that refusals are seen to last.
    // Now and then it runs one that is past resolving, which must change nothing, or leaves one of a batch out.
    std::erase_if(ops, [&](Op* op) {
      if (!op->request.in_doubt || (ops.size() > 1 && random() % 64 == 0)) return true;
      return !pagepool_resolvable(&op->request) && !(expired && outwaits_lease) && random() % 4 != 0;
    });
    if (ops.empty() || round == rounds || stopping) break;
    for (Op* op : ops) op->request.timeout_us = 0;
    if (ops.size() == 1 && random() % 2 != 0) ops[0]->run();
    else if (!(ops[0]->flags & kBulk) && random() % 2 != 0) run_batch(host, ops);
    else run_async(host, ops);
  }
  static std::atomic<int> refusals;
  if (fenced && ++refusals > 60) stopping = true;
}

// Very short timeouts put writes in doubt while they are still on their way.
int64_t any_timeout(Random& random) {
  const u64 dice = random() % 100;
  return dice < 4 ? 60 + random() % 600 : dice < 6 ? 2'000'000 : 0;
}

u64 any_patience(Random& random) { return random() % 3 == 0 ? 0 : random() % 80; }

pagepool_status access_one(Host& host, const Area& area, int operation, u64 page, Random& random) {
  Op look, op;
  const bool is_conditional = operation == PAGEPOOL_WRITE_IF || operation == PAGEPOOL_COMPARE_SWAP;
  if (is_conditional) look.prepare(host, area, PAGEPOOL_READ, page, 0), look.run();
  op.prepare(host, area, operation, page, any_timeout(random), is_conditional ? &look : nullptr);
  op.run();
  settle(host, {&op}, any_patience(random), random);
  return op.request.status;
}

template <typename Pick>
void access_many(Host& host, const Area& area, Pick pick, Random& random) {
  std::vector<Op> ops(2 + random() % 14);
  std::vector<Op*> batch;
  const u64 burst = new_id(), style = random() % 4, page = pick();
  const int64_t timeout = any_timeout(random);
  for (u64 i = 0; i < ops.size(); ++i) {
    const int operation = style == 0 && i < 5 ? PAGEPOOL_WRITE : style == 3 ? small_write(random) : any_access(random);
    ops[i].prepare(host, area, operation, style != 2 && i < 8 ? page : pick(), timeout, i > 0 ? &ops[i - 1] : nullptr);
    ops[i].burst = burst;
    batch.push_back(&ops[i]);
  }
  random() % 2 != 0 ? run_batch(host, batch) : run_async(host, batch);
  settle(host, batch, any_patience(random), random);
}

void mixed(Host& host, u64 seed, bool bursts) {
  Random random(seed);
  const auto pick = [&] { return random() % 2 != 0 ? hot_page(random() % kHotPages) : random() % pages; };
  while (!stopping) {
    if (bursts) access_many(host, host.main, pick, random);
    else access_one(host, host.main, any_access(random), pick(), random);
    usleep(bursts ? 2000 + random() % 6000 : random() % 2000);
  }
}

// A batch that goes through the C++ interface, whose requests stay as the library left them.
struct Batch {
  enum How { kRun, kRunAnew, kRunUnfinished, kSubmit, kSubmitAndRunUnfinished };

  Host& host;
  std::vector<Op> ops;
  std::vector<pagepool::Request> requests;

  void describe(u64 i) {
    const pagepool_request& c = ops[i].request;
    requests[i] = {.operation = pagepool::Operation(c.operation), .region = c.region, .page = c.page,
                   .into = static_cast<std::byte*>(c.into), .from = static_cast<const std::byte*>(c.from),
                   .operand = c.operand, .offset = c.offset, .length = c.length,
                   .timeout = std::chrono::microseconds(c.timeout_us)};
  }

  bool writes(u64 i) const {
    return ops[i].request.operation != PAGEPOOL_READ && ops[i].request.operation != PAGEPOOL_READ_RANGE;
  }

  // Logs those that the library has promised to run, and checks that the others keep their results.
  // Returns whether all have an outcome.
  bool go(How how, u64 from, u64 to) {
    const std::span part = std::span(requests).subspan(from, to - from);
    std::vector<bool> runs(ops.size());
    for (u64 i = from; i < to; ++i) {
      const pagepool::Request& request = requests[i];
      bool overtaken = false;  // Reads and conflicts are sent again unless a later write to their page may have landed.
      for (u64 j = i + 1; j < to; ++j)
        overtaken |= writes(j) && requests[j].page == request.page && (requests[j].ok() || requests[j].in_doubt);
      runs[i] = !request.finished() || (how == kRun && (!request.ok() || !writes(i)) && !overtaken) || ops[i].attempt == 0;
      if (request.finished() && runs[i]) ops[i].burst = 0;  // It gives up its place in the order.
      if (runs[i]) ops[i].log_call(kBulk | (how <= kRunUnfinished ? kBatch : kAsync));
    }
    if (how == kRun) host.cpp->run(part);
    if (how == kRunAnew) host.cpp->run_anew(part);
    for (u64 started = 0; how >= kSubmit && started < part.size(); usleep(started < part.size() ? 200 : 0))
      started += host.cpp->submit(part.subspan(started), {});
    if (how == kSubmit) host.cpp->flush();
    if (how == kRunUnfinished || how == kSubmitAndRunUnfinished) host.cpp->run_unfinished(part);
    const u64 at = now();
    bool finished = true, expired = false;
    for (u64 i = from; i < to; ++i) {
      const pagepool::Request& request = requests[i];
      pagepool_request& c = ops[i].request;
      if (!runs[i] && (c.status != pagepool_status(request.status) || c.version != request.version))
        note(kRegionBreach, host.name, at, 5);
      c.status = pagepool_status(request.status), c.in_doubt = request.in_doubt, c.ticket = request.ticket;
      c.version = request.version, c.previous = request.previous;
      if (runs[i]) ops[i].log_return(at);
      finished &= request.finished(), expired |= c.status == PAGEPOOL_LEASE_EXPIRED;
      if (c.status == PAGEPOOL_FENCED) stopping = true;
    }
    if (how == kSubmitAndRunUnfinished) host.cpp->flush();
    if (expired) usleep(100'000), host.renew();
    return finished;
  }

  bool finish(How how, u64 from, u64 to, u64 rounds) {
    for (; rounds > 0 && !stopping; --rounds) {
      // A whole batch that is `ok` would run anew.
      if (std::all_of(&requests[from], &requests[to - 1] + 1, [](auto& r) { return r.finished(); }) &&
          to - from == ops.size())
        return true;
      for (u64 i = from; i < to; ++i) requests[i].timeout = {}, ops[i].request.timeout_us = 0;
      if (go(how, from, to)) return true;
      usleep(2000);
    }
    return false;
  }
};

// Keeps one batch of a swap and an addition, changes the swap each time, and takes each run for new work.
void reuse_batch(Host& host, u64 page, u64 other) {
  Batch batch{host, std::vector<Op>(2), std::vector<pagepool::Request>(2)};
  batch.ops[1].prepare(host, host.main, PAGEPOOL_FETCH_ADD, other, 0), batch.describe(1);
  for (int turn = 0; turn < 3; ++turn) {
    batch.ops[0].prepare(host, host.main, PAGEPOOL_COMPARE_SWAP, page, 0), batch.describe(0);
    batch.ops[1].id = new_id(), batch.ops[1].attempt = 0;
    if (!batch.go(Batch::kRunAnew, 0, 2)) return;
  }
}

// Runs failed batches again, whole or in parts, in each of the ways that the guide gives.
void rerun_batches(Host& host, u64 seed, u64 lane) {
  constexpr u64 kLanes = 4;
  Random random(seed);
  const auto pick = [&] {
    const u64 page = board->aim == kSpray ? board->aim_page + random() % kAimedPages
                     : random() % 2 != 0  ? hot_page(random() % kHotPages)
                                          : random();
    return page % pages / kLanes * kLanes + lane;
  };
  while (!stopping) {
    usleep(3000 + random() % 6000);
    if ((board->habits & kReuses) && random() % 8 == 0) reuse_batch(host, pick(), pick());
    const u64 size = random() % 40 == 0 ? 150 + random() % 200 : 2 + random() % 16, style = random() % 4;
    const u64 plan = random() % 5, burst = plan == 4 ? 0 : new_id(), few[] = {pick(), pick(), pick()};
    const int64_t timeout = random() % 8 == 0 ? 100 + random() % 900 : 0;
    Batch batch{host, std::vector<Op>(size), std::vector<pagepool::Request>(size)};
    for (u64 i = 0; i < size; ++i) {
      Op& op = batch.ops[i];
      const int operation = style == 0 ? small_write(random) : style == 1 ? any_write(random) : any_access(random);
      op.prepare(host, host.main, operation, random() % size < 12 ? few[random() % 3] : pick(), timeout,
                 i > 0 ? &op - 1 : nullptr);
      op.burst = burst, op.flags = plan == 4 ? 0 : u64{kSole};
      batch.describe(i);
    }
    const bool hasty = (board->habits & kHasty) != 0;
    const Batch::How first = plan < 4 ? Batch::kRun : hasty ? Batch::kSubmitAndRunUnfinished : Batch::kSubmit;
    if (batch.go(first, 0, size) || first == Batch::kSubmitAndRunUnfinished) continue;
    const u64 rounds = 1 + random() % 30, middle = 1 + random() % (size - 1);
    if (plan == 2) batch.finish(Batch::kRunUnfinished, 0, middle, rounds) && batch.finish(Batch::kRunUnfinished, middle, size, rounds);
    else batch.finish(plan < 2 ? Batch::kRun : Batch::kRunUnfinished, 0, size, rounds);
  }
}

// A job with a timeout of a minute, which is to see neither drains nor failovers.
void be_patient(Host& host, u64 seed) {
  Random random(seed);
  while (!stopping) {
    const u64 size = 1 + random() % 12, burst = new_id();
    const u64 page = board->aim != 0 ? (board->aim_page + random() % kAimedPages) % pages : hot_page(random() % kHotPages);
    Batch batch{host, std::vector<Op>(size), std::vector<pagepool::Request>(size)};
    for (u64 i = 0; i < size; ++i) {
      Op& op = batch.ops[i];
      op.prepare(host, host.main, any_access(random), i % 2 == 0 ? page : random() % pages, 60'000'000);
      op.burst = burst, op.flags = kPatient;
      batch.describe(i);
    }
    batch.go(Batch::kRun, 0, size);
    usleep(5000 + random() % 10'000);
  }
}

void count_pages(Host& host, u64) {
  for (; !stopping; usleep(100'000)) {
    host.log(kCount, 0, 0, [&](Record& r) {
      try {
        r.version = host.cpp->count_written({host.main.region.id, pages, "main"});
        return pagepool_status{PAGEPOOL_OK};
      } catch (const pagepool::Error& error) {
        return pagepool_status(error.status());
      }
    });
  }
}

// Works on the pages whose servers the nemesis is about to hurt. These threads never wait for other servers.
void aimed(Host& host, u64 seed, bool writes) {
  Random random(seed);
  std::vector<Op> ops(kAimedPages / 4);
  while (!stopping) {
    const u64 aim = board->aim, first = board->aim_page;
    std::vector<Op*> batch;
    if (aim == kRace) {
      ops[0].prepare(host, host.main, writes ? PAGEPOOL_FETCH_ADD : any_read(random), first, 0);
      batch = {&ops[0]};
    } else if (aim == (writes ? kSpray : kLook)) {
      for (Op& op : ops) {
        const u64 page = (first + batch.size() * 4 + (writes ? number : random()) % 4) % pages;
        op.prepare(host, host.main, writes ? any_write(random) : PAGEPOOL_READ, page, 0);
        batch.push_back(&op);
      }
    }
    if (!batch.empty()) run_batch(host, batch), settle(host, batch, any_patience(random), random);
    usleep(aim == kRace ? (writes ? 2000 : 700) : aim == kLook ? 30'000 : 2000);
  }
}

// Writes and reads whichever region the owner is sealing, and goes on after the seal and after the drop.
void race_seals(Host& host, u64 seed, bool writes) {
  Random random(seed);
  const auto pick = [&] { return random() % kSealedPages; };
  for (Area area; !stopping; usleep(5000)) {
    const u64 serial = board->sealing;
    if (serial == area.serial || pagepool_open_region(host.client, name_of(serial).c_str(), &area.region) != 0) continue;
    area.serial = serial;
    for (int after = 0; after < (writes ? 2 : 12) && !stopping; after += board->sealing != serial) {
      if (writes && random() % 8 == 0) access_many(host, area, pick, random);
      else if (access_one(host, area, writes ? any_write(random) : any_read(random), pick(), random) == PAGEPOOL_SEALED)
        usleep(10'000);
      usleep(random() % 3000);
    }
  }
}

// Logs the pages of a restored region as reads of the region that was saved, at the time of checkpoint `id`.
void read_restored(Host& host, const Area& area, u64 id, u64 step, Random& random) {
  std::vector<Op> ops(kSavedPages / step);
  std::vector<Op*> batch;
  for (Op& op : ops) {
    op.prepare(host, area, PAGEPOOL_READ, kSavedPages - 1 - batch.size() * step - random() % step, 2'000'000);
    op.flags = kRestored, op.burst = id;
    batch.push_back(&op);
  }
  run_batch(host, batch);
}

// Writes the region that the owner is saving, and opens each restored one as early as the pool lets it.
void race_checkpoints(Host& host, u64 seed, bool writes) {
  Random random(seed);
  Area area;
  for (u64 restored = 0; !stopping; usleep(4000)) {
    const u64 serial = board->saving, pace = board->saving_pace_us, restoring = board->restoring;
    if (!writes && restoring != 0 && restoring != restored &&
        pagepool_open_region(host.client, name_of(restoring).c_str(), &area.region) == PAGEPOOL_OK) {
      restored = restoring, area.serial = restoring >> 40;
      read_restored(host, area, restoring >> 20 & 0xfffff, 20, random);
    }
    if (!writes || pace == 0) continue;
    if (serial != area.serial && pagepool_open_region(host.client, name_of(serial).c_str(), &area.region) != 0) continue;
    area.serial = serial;
    if (pace < 1000) access_many(host, area, [&] { return random() % kSavedPages; }, random);
    else access_one(host, area, any_write(random), random() % kSavedPages, random);
    usleep(random() % pace);
  }
}

void drop(Host& host, u64 serial, u64 logged_as) {
  const auto call = [&](Record&) { return pagepool_drop_region(host.client, name_of(serial).c_str()); };
  while (!stopping) {
    const pagepool_status status = host.log(kDrop, logged_as, 0, call);
    if (status == PAGEPOOL_OK || status == PAGEPOOL_NO_REGION) return;
    usleep(20'000);
  }
}

bool create(Host& host, Area& area, u64 size) {
  area.serial = ++region_count;
  const pagepool_status status = pagepool_create_region(host.client, name_of(area.serial).c_str(), size, &area.region);
  if (status == PAGEPOOL_LEASE_EXPIRED) host.renew();
  if (status != PAGEPOOL_OK) usleep(50'000), drop(host, area.serial, area.serial);
  return status == PAGEPOOL_OK;
}

void seal_regions(Host& host, u64 seed) {
  Random random(seed);
  for (Area area; !stopping;) {
    if (!create(host, area, kSealedPages)) continue;
    board->sealing = area.serial;
    usleep(30'000 + random() % 300'000);
    board->stage = 1;
    usleep(10'000 + random() % 30'000);
    const auto seal = [&](Record&) { return pagepool_seal(host.client, &area.region); };
    while (!stopping && host.log(kSeal, area.serial, 0, seal) != PAGEPOOL_OK) usleep(20'000);
    for (int pass = 0; pass < 2; ++pass) {
      std::vector<Op> ops(kSealedPages);
      std::vector<Op*> batch;
      for (Op& op : ops) op.prepare(host, area, PAGEPOOL_READ, batch.size(), 0), batch.push_back(&op);
      run_batch(host, batch);
      board->stage = 0;
      if (pass == 0) usleep(200'000), board->stage = 2, usleep(random() % 1'000'000);
    }
    drop(host, area.serial, area.serial);
  }
}

// Saves a region, at a barrier or among writers, and restores whatever the folder should now hold.
void save_regions(Host& host, u64 seed) {
  Random random(seed);
  u64 count = 0;
  for (Area area; !stopping;) {
    if (!create(host, area, kSavedPages)) continue;
    const std::string name = name_of(area.serial), path = folder + "/saved/" + name;
    board->saving = area.serial;
    for (u64 turn = 0, whole = 0; turn < 12 && !stopping; ++turn) {
      board->saving_pace_us = 500;
      usleep(60'000);
      board->saving_pace_us = random() % 2 != 0 ? 0 : 300'000;
      usleep(random() % 20'000);
      if (turn == 9) host.log(kSeal, area.serial, 0, [&](Record&) { return pagepool_seal(host.client, &area.region); });
      pagepool_checkpoint_result result{};
      const auto seldom_interrupt = [](void* dice, u64, u64) { return (*static_cast<Random*>(dice))() % 10 != 0; };
      pagepool_checkpoint_options options{1, random() % 3 == 0 ? 2U : 1U, 5'000'000, seldom_interrupt, &random};
      const pagepool_status saved = host.log(kCheckpoint, area.serial, ++count, [&](Record& r) {
        pagepool_status status = PAGEPOOL_OK;
        for (; options.part <= options.parts && status == PAGEPOOL_OK && !result.complete; ++options.part)
          status = pagepool_checkpoint(host.client, name.c_str(), path.c_str(), &options, &result);
        r.operand = options.parts, r.version = result.complete;
        return status;
      });
      if (saved == PAGEPOOL_OK && result.complete) whole = count;
      if (whole == 0) continue;
      const auto verify = [&](Record&) { return pagepool_verify_checkpoint(path.c_str(), nullptr, nullptr); };
      host.log(kVerify, area.serial, whole, verify);

      const u64 copy = board->restoring = area.serial << 40 | whole << 20 | count;
      const auto restore = [&](Record&) {
        return pagepool_restore(host.client, path.c_str(), name_of(copy).c_str(), &options, &result);
      };
      options.parts = 1 + random() % 3;
      for (options.part = 1; options.part <= options.parts && !stopping; ++options.part) {
        while (!stopping && host.log(kRestore, area.serial, whole, restore) != PAGEPOOL_OK) usleep(20'000);
      }
      Area restored{.serial = area.serial};
      if (!stopping && !result.complete) note(kRegionBreach, host.name, now(), 4);
      if (pagepool_open_region(host.client, name_of(copy).c_str(), &restored.region) == PAGEPOOL_OK)
        read_restored(host, restored, whole, 1, random);
      board->restoring = 0;
      drop(host, copy, 0);
    }
    board->saving_pace_us = 0;
    drop(host, area.serial, area.serial);
  }
}

// Leaves its writes in doubt for up to ten seconds, so that their records must outlast whatever happens meanwhile.
// It writes no page that has one, so each must get its outcome in the end.
void settle_late(Host& host, u64 seed) {
  struct Held {
    std::unique_ptr<Op> op;
    u64 until;
  };
  Random random(seed);
  std::map<u64, Held> held;
  for (u64 rounds_left = 40; rounds_left > 0; rounds_left -= stopping) {
    const bool aimed = board->aim == kSpray;
    std::vector<Op*> batch;
    for (auto& [page, entry] : held) {
      if (stopping || entry.until < now()) entry.op->request.timeout_us = 0, batch.push_back(entry.op.get());
    }
    const int64_t timeout = random() % 3 == 0 ? 50 + random() % 1500 : 12'000;
    for (int i = 0; i < 12 && !stopping && held.size() < 3000; ++i) {
      const u64 anywhere = i == 0 ? hot_page(random() % kHotPages) : random();
      const u64 page = (aimed ? board->aim_page + random() % kAimedPages : anywhere) % pages;
      if (held.contains(page)) continue;
      Op& op = *(held[page] = {std::make_unique<Op>(), 0}).op;
      op.prepare(host, host.main, random() % 2 != 0 ? PAGEPOOL_FETCH_ADD : any_write(random), page, timeout);
      op.flags = kSole | kBulk;
      batch.push_back(&op);
    }
    run_async(host, batch);
    bool expired = false;
    for (const Op* op : batch) {
      expired |= op->request.status == PAGEPOOL_LEASE_EXPIRED;
      if (op->request.in_doubt) held[op->request.page].until = now() + random() % 10'000'000'000;
      else held.erase(u64{op->request.page});
    }
    if (expired) host.renew();
    usleep(aimed ? 1000 : 5000);
  }
}

// More writes at once than the host keeps doubts for.
void flood(Host& host, u64 seed) {
  Random random(seed);
  std::vector<Op> ops(5000);
  while (!stopping) {
    std::vector<Op*> batch;
    const u64 first = random(), burst = new_id();
    for (Op& op : ops) {
      op.prepare(host, host.main, PAGEPOOL_FETCH_ADD, (first % pages + batch.size() * 5) % pages, 0);
      op.burst = burst, op.flags = kBulk;
      batch.push_back(&op);
    }
    run_async(host, batch);
    settle(host, batch, 12, random);
    if (ops[0].request.status == PAGEPOOL_LEASE_EXPIRED) host.renew();
    usleep(1'800'000);
  }
}

// Creates, fills and drops a region of one name, over and over. Only it uses that name.
void churn(Host& host, u64 seed) {
  Random random(seed);
  const std::string name = "churn" + std::to_string(number);
  pagepool_region region{}, dropped{};
  Page page, written;
  const auto read = [&](const pagepool_region& from, u64 at) {
    pagepool_request request = pagepool_read_request(&from, at, page.data());
    return pagepool_run(host.client, &request);
  };
  while (!stopping) {
    usleep(400'000);
    const pagepool_status drop = pagepool_drop_region(host.client, name.c_str());
    if (drop == PAGEPOOL_LEASE_EXPIRED) host.renew();
    if (drop != PAGEPOOL_OK && drop != PAGEPOOL_NO_REGION) continue;
    dropped = region;
    if (pagepool_create_region(host.client, name.c_str(), 64 + random() % 2000, &region) != PAGEPOOL_OK) {
      region = dropped;
      continue;
    }
    for (u64 at = 0; at < 64 && !stopping; at += 3) {
      if (dropped.id != 0 && read(dropped, at) == PAGEPOOL_OK) note(kRegionBreach, host.name, now(), 1);
      const pagepool_status fresh = read(region, at);
      if (fresh == PAGEPOOL_LEASE_EXPIRED) host.renew();
      if (fresh == PAGEPOOL_OK && page != Page{}) note(kRegionBreach, host.name, now(), 2);
      fill(written, new_id(), at);
      pagepool_request write = pagepool_write_request(&region, at, written.data());
      if (pagepool_run(host.client, &write) == PAGEPOOL_OK && read(region, at) == PAGEPOOL_OK && page != written)
        note(kRegionBreach, host.name, now(), 3);
    }
    note(kRegionRound, host.name, now(), 0);
  }
}

// Reads every `step`th page. With `cures`, it writes anew each one that is corrupt.
void sweep(Host& host, u64 flags, u64 step = 1, bool cures = false) {
  std::vector<Op> ops(512);
  for (u64 page = 0; page < pages;) {
    std::vector<Op*> batch;
    for (; page < pages && batch.size() < ops.size(); page += step) {
      Op& op = ops[batch.size()];
      op.prepare(host, host.main, PAGEPOOL_READ, page, 3'000'000);
      op.flags = flags;
      batch.push_back(&op);
    }
    run_async(host, batch);
    std::erase_if(batch, [&](Op* op) { return !cures || op->request.status != PAGEPOOL_CORRUPT; });
    for (Op* op : batch) op->prepare(host, host.main, PAGEPOOL_WRITE, op->request.page, 3'000'000);
    run_async(host, batch);
  }
}

// Has the region open all along, and first touches it when the directories are gone.
void idle(Host& host) {
  while (!stopping && board->wake == 0) usleep(10'000);
  if (stopping) return;
  host.renew();
  sweep(host, kMustServe, 64);
}

// Logs the spans in which this process did not get to run, which the deadline does not cover.
void watch_for_stalls() {
  for (u64 before = now();;) {
    usleep(1000);
    const u64 after = now();
    if (after - before > 4'000'000) note(kStall, number << 40, before, 0);
    before = after;
  }
}

void* map_file(const std::string& path, u64 size) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT, 0644);
  void* memory = file < 0 || ftruncate(file, size) != 0
                     ? MAP_FAILED
                     : mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) perror(path.c_str()), exit(2);
  return memory;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) return fputs("usage: recorder ROLE FOLDER NUMBER SEED PAGES\n", stderr), 2;
  const std::string role = argv[1];
  folder = argv[2], number = std::stoull(argv[3]), pages = std::stoull(argv[5]);
  u64 seed = std::stoull(argv[4]) * 10'000 + number * 20;
  records = static_cast<Record*>(map_file(folder + "/" + argv[3] + ".ops", kMostRecords * sizeof(Record)));
  board = static_cast<Board*>(map_file(folder + "/board", 4096));
  signal(SIGTERM, [](int) { stopping = true; });
  std::thread(watch_for_stalls).detach();

  Host host = role == "batches" || role == "patient" ? Host() : Host(role == "owner" ? 8000 : 2000);
  printf("%lu\n", host.pool_id), fflush(stdout);
  if (role == "sweep") sweep(host, kSweep);
  if (role == "cure") sweep(host, 0, 1, true);
  if (role == "late") settle_late(host, seed);
  if (role == "idle") idle(host);
  if (role == "flood") flood(host, seed);
  std::vector<std::jthread> threads;
  if (role == "owner") {
    for (auto work : {churn, seal_regions, save_regions}) threads.emplace_back(work, std::ref(host), seed++);
  }
  for (u64 lane = 0; role == "batches" && lane < 4; ++lane)
    threads.emplace_back(rerun_batches, std::ref(host), seed++, lane);
  if (role == "patient") {
    for (auto work : {be_patient, be_patient, be_patient, count_pages}) threads.emplace_back(work, std::ref(host), seed++);
  }
  if (role == "mixed") {
    threads.emplace_back(mixed, std::ref(host), seed++, false);
    for (auto work : {mixed, aimed, race_seals, race_checkpoints}) {
      for (const bool variant : {false, true}) threads.emplace_back(work, std::ref(host), seed++, variant);
    }
  }
  threads.clear();
  pagepool_close(host.client);
  host.cpp.reset();
  _exit(0);
}
