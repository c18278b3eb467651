#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "calls.h"
#include "layout.h"
#include "pagepool/pagepool.h"
#include "pagepool/pagepool.hpp"

namespace {

using pagepool::Error;
using pagepool::Request;
using pagepool::Status;
using pagepool::c::fail;
using pagepool::c::guarded;
using pagepool::c::required;

/// Of fixed size, so that reporting a lack of memory needs none.
thread_local std::array<char, 1024> last_error;

template <size_t Size>
void copy_text(std::string_view text, std::span<char, Size> into) {
  into[text.copy(into.data(), into.size() - 1)] = '\0';
}

std::span<Request> as_requests(pagepool_request* requests, size_t count) {
  return {reinterpret_cast<Request*>(count == 0 ? requests : required(requests, "the request")), count};
}

/// A write in doubt comes first, since any other status may say that nothing has landed.
const Request& failure_of(std::span<const Request> batch) {
  auto failed = std::ranges::find_if(batch, &Request::in_doubt);
  if (failed == batch.end()) failed = std::ranges::find_if_not(batch, &Request::ok);
  if (failed == batch.end()) throw Error(Status::invalid, "a completion must not make a call that waits");
  return *failed;
}

template <typename Run>
pagepool_status run_with(Run run, pagepool_client* client, pagepool_request* requests, size_t count) {
  pagepool_status status = PAGEPOOL_OK;
  const pagepool_status refusal = guarded([&] {
    const std::span<Request> batch = as_requests(requests, count);
    // Or a loop on pagepool_resolvable() would never end after a failure to connect again.
    for (Request& request : client == nullptr ? batch : std::span<Request>()) {
      if (request.in_doubt) request.ticket &= ~Request::kResolvable;
    }
    required(client, "client")->unfinished_writes->on_accessed(batch);
    if (std::invoke(run, *client, batch)) return;
    // Not thrown, because a conflict is an everyday result.
    const Request& failed = failure_of(batch);
    status = static_cast<pagepool_status>(failed.status);  // It stands even if there is no memory for words.
    fail(failed.status, client->explain(failed));
  });
  return status != PAGEPOOL_OK ? status : refusal;
}

pagepool::Region from_c(const pagepool_region* region) {
  required(region, "region");
  return {region->id, region->pages, std::string(region->name, strnlen(region->name, PAGEPOOL_NAME_SIZE))};
}

pagepool_region to_c(const pagepool::Region& region) {
  pagepool_region converted{.id = region.id, .pages = region.pages};
  copy_text(region.name, std::span(converted.name));
  return converted;
}

pagepool::CheckpointOptions from_c(const pagepool_checkpoint_options& given) {
  pagepool::CheckpointOptions options;
  if (given.part != 0 || given.parts != 0) options = {given.part, given.parts};
  if (given.timeout_us != 0) options.timeout = std::chrono::microseconds(given.timeout_us);
  options.progress = [given](uint64_t done, uint64_t total) {
    if (given.progress != nullptr && !given.progress(given.user, done, total))
      throw Error(Status::retry, "the program stopped the call");
  };
  return options;
}

template <typename Call>
pagepool_status on_checkpoint(const pagepool_checkpoint_options* options, pagepool_checkpoint_result* result,
                              const Call& call) {
  return guarded([&] {
    if (result != nullptr) *result = {};
    const pagepool::CheckpointResult done =
        call(from_c(options != nullptr ? *options : pagepool_checkpoint_options{}));
    if (result != nullptr) *result = {done.complete, done.pages, done.written, done.copied};
  });
}

template <typename Byte>
std::span<Byte> bytes_at(Byte* bytes, size_t length) {
  return {length == 0 ? bytes : required(bytes, "the buffer"), length};
}

pagepool_status run_unfinished(pagepool_client* client, std::vector<Request>& batch) {
  return pagepool_run_unfinished(client, reinterpret_cast<pagepool_request*>(batch.data()), batch.size());
}

bool is_beyond_finishing(const Request& write) {
  return write.status == Status::ambiguous || (write.status == Status::in_doubt && !write.resolvable());
}

/// Whether the pages still hold what these writes stored: `ok`, `ambiguous`, or why they cannot be read.
pagepool_status check_still_there(pagepool_client* client, std::span<const Request> writes) {
  constexpr size_t kPagesAtOnce = 256;
  return guarded([&] {
    std::vector<std::byte> found(std::min(writes.size(), kPagesAtOnce) * pagepool::kPageSize);
    for (std::vector<Request> reads; !writes.empty(); writes = writes.subspan(reads.size())) {
      reads.clear();
      for (const Request& write : writes.first(std::min(writes.size(), kPagesAtOnce))) {
        const size_t size =
            write.operation == pagepool::Operation::write ? pagepool::kPageSize : write.length;
        const std::span into = std::span(found).subspan(reads.size() * pagepool::kPageSize, size);
        reads.push_back(Request::read_range({write.region}, write.page, write.offset, into));
      }
      if (!client->run_unfinished(reads))
        throw Error(failure_of(reads).status, client->explain(failure_of(reads)));
      for (size_t index = 0; index < reads.size(); ++index) {
        if (std::memcmp(reads[index].into, writes[index].from, reads[index].length) == 0) continue;
        throw Error(
            Status::ambiguous,
            "this call repeats one that failed. That write has landed, and some of its bytes have been "
            "replaced since. The next call writes them all anew");
      }
    }
  });
}

/// Without a region it names id 0, which no region has.
pagepool_request describe(const pagepool_region* region, pagepool_request request) {
  request.region = region != nullptr ? region->id : 0;
  request.status = PAGEPOOL_RETRY;
  return request;
}

/// A length that is too large must stay so, and not wrap round to one that fits.
uint32_t narrowed(size_t length) { return static_cast<uint32_t>(std::min<size_t>(length, UINT32_MAX)); }

}  // namespace

pagepool_status pagepool::c::fail(Status status, std::string_view cause) {
  copy_text(cause, std::span(last_error));
  return static_cast<pagepool_status>(status);
}

pagepool::Options pagepool::c::options_from(const pagepool_options* given) {
  Options options;
  if (given == nullptr) return options;
  if (given->config != nullptr) options.config = given->config;
  if (given->name != nullptr) options.name = given->name;
  if (given->timeout_us != 0) options.timeout = std::chrono::microseconds(given->timeout_us);
  if (given->directory_timeout_ms != 0) {
    options.directory_timeout = std::chrono::milliseconds(given->directory_timeout_ms);
  }
  if (given->max_in_flight != 0) options.max_in_flight = given->max_in_flight;
  return options;
}

pagepool_request pagepool_read_request(const pagepool_region* region, uint64_t page, void* into) {
  return describe(region, {.operation = PAGEPOOL_READ, .page = page, .into = into});
}

pagepool_request pagepool_write_request(const pagepool_region* region, uint64_t page, const void* from) {
  return describe(region, {.operation = PAGEPOOL_WRITE, .page = page, .from = from});
}

pagepool_request pagepool_write_if_request(const pagepool_region* region, uint64_t page, const void* from,
                                           uint64_t expected) {
  return describe(region, {.operation = PAGEPOOL_WRITE_IF, .page = page, .from = from, .operand = expected});
}

pagepool_request pagepool_fetch_add_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t addend) {
  return describe(region,
                  {.operation = PAGEPOOL_FETCH_ADD, .page = page, .operand = addend, .offset = offset});
}

pagepool_request pagepool_fetch_or_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                           uint64_t bits) {
  return describe(region, {.operation = PAGEPOOL_FETCH_OR, .page = page, .operand = bits, .offset = offset});
}

pagepool_request pagepool_fetch_min_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t value) {
  return describe(region,
                  {.operation = PAGEPOOL_FETCH_MIN, .page = page, .operand = value, .offset = offset});
}

pagepool_request pagepool_fetch_max_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t value) {
  return describe(region,
                  {.operation = PAGEPOOL_FETCH_MAX, .page = page, .operand = value, .offset = offset});
}

pagepool_request pagepool_read_range_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                             void* into, size_t length) {
  return describe(region, {.operation = PAGEPOOL_READ_RANGE,
                           .page = page,
                           .into = into,
                           .offset = offset,
                           .length = narrowed(length)});
}

pagepool_request pagepool_write_range_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                              const void* from, size_t length) {
  return describe(region, {.operation = PAGEPOOL_WRITE_RANGE,
                           .page = page,
                           .from = from,
                           .offset = offset,
                           .length = narrowed(length)});
}

pagepool_request pagepool_compare_swap_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                               void* values, size_t length) {
  const bool usable = values != nullptr && (length == 8 || length == 16);
  return describe(region, {.operation = PAGEPOOL_COMPARE_SWAP,
                           .page = page,
                           .into = usable ? static_cast<std::byte*>(values) + 2 * length : nullptr,
                           .from = values,
                           .offset = offset,
                           .length = narrowed(length)});
}

pagepool_request pagepool_tally_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                        uint32_t slots, const uint64_t added[2]) {
  return describe(region, {.operation = PAGEPOOL_TALLY,
                           .page = page,
                           .from = added,
                           .offset = offset,
                           .length = narrowed(slots * sizeof(pagepool::Tally))});
}

bool pagepool_resolvable(const pagepool_request* request) {
  return request != nullptr && Request{.in_doubt = request->in_doubt, .ticket = request->ticket}.resolvable();
}

pagepool_status pagepool_connect(const pagepool_options* options, pagepool_client** client) {
  return pagepool_connect_in_job(options, nullptr, client);
}

pagepool_status pagepool_connect_in_job(const pagepool_options* options, const char* job,
                                        pagepool_client** client) {
  return guarded([&] {
    *required(client, "client") = nullptr;
    pagepool::Options converted = pagepool::c::options_from(options);
    if (job != nullptr) converted.job = job;
    *client = std::make_unique<pagepool_client>(converted).release();
  });
}

void pagepool_close(pagepool_client* client) { delete client; }

pagepool_status pagepool_renew(pagepool_client* client) {
  return guarded([&] { required(client, "client")->renew(); });
}

pagepool_status pagepool_client_id(pagepool_client* client, uint64_t* id) {
  return guarded([&] { *required(id, "id") = required(client, "client")->id(); });
}

pagepool_status pagepool_create_region(pagepool_client* client, const char* name, uint64_t pages,
                                       pagepool_region* region) {
  return guarded([&] {
    required(region, "region");
    *region = to_c(required(client, "client")->create_region(required(name, "name"), pages));
  });
}

pagepool_status pagepool_open_region(pagepool_client* client, const char* name, pagepool_region* region) {
  return guarded([&] {
    *required(region, "region") = to_c(required(client, "client")->open_region(required(name, "name")));
  });
}

pagepool_status pagepool_grow(pagepool_client* client, pagepool_region* region, uint64_t pages) {
  return guarded([&] { *region = to_c(required(client, "client")->grow(from_c(region), pages)); });
}

pagepool_status pagepool_seal(pagepool_client* client, const pagepool_region* region) {
  return guarded([&] { required(client, "client")->seal(from_c(region)); });
}

pagepool_status pagepool_set_expiry(pagepool_client* client, const pagepool_region* region, int64_t seconds) {
  return guarded(
      [&] { required(client, "client")->set_expiry(from_c(region), std::chrono::seconds(seconds)); });
}

pagepool_status pagepool_take_over_name(pagepool_client* client) {
  return guarded([&] { required(client, "client")->take_over_name(); });
}

pagepool_status pagepool_limit_cache(pagepool_client* client, size_t bytes) {
  return guarded([&] { required(client, "client")->limit_cache(bytes); });
}

pagepool_status pagepool_drop_region(pagepool_client* client, const char* name) {
  return guarded([&] { required(client, "client")->drop_region(required(name, "name")); });
}

pagepool_status pagepool_list_regions(pagepool_client* client, pagepool_region* regions, size_t capacity,
                                      size_t* count) {
  return guarded([&] {
    const std::vector<pagepool::Region> all = required(client, "client")->list_regions();
    *required(count, "count") = all.size();
    for (size_t i = 0; i < std::min(capacity, all.size()); ++i)
      required(regions, "regions")[i] = to_c(all[i]);
  });
}

pagepool_status pagepool_checkpoint(pagepool_client* client, const char* name, const char* folder,
                                    const pagepool_checkpoint_options* options,
                                    pagepool_checkpoint_result* result) {
  return on_checkpoint(options, result, [&](const auto& chosen) {
    return required(client, "client")->checkpoint(required(name, "name"), required(folder, "folder"), chosen);
  });
}

pagepool_status pagepool_replace_checkpoint(pagepool_client* client, const char* name, const char* folder,
                                            const pagepool_checkpoint_options* options,
                                            pagepool_checkpoint_result* result) {
  return on_checkpoint(options, result, [&](const auto& chosen) {
    return required(client, "client")
        ->replace_checkpoint(required(name, "name"), required(folder, "folder"), chosen);
  });
}

pagepool_status pagepool_restore(pagepool_client* client, const char* folder, const char* name,
                                 const pagepool_checkpoint_options* options,
                                 pagepool_checkpoint_result* result) {
  return on_checkpoint(options, result, [&](const auto& chosen) {
    return required(client, "client")->restore(required(folder, "folder"), required(name, "name"), chosen);
  });
}

pagepool_status pagepool_verify_checkpoint(const char* folder, const pagepool_checkpoint_options* options,
                                           pagepool_checkpoint_result* result) {
  return on_checkpoint(options, result, [&](const auto& chosen) {
    return pagepool::verify_checkpoint(required(folder, "folder"), chosen);
  });
}

pagepool_status pagepool_run(pagepool_client* client, pagepool_request* request) {
  const auto run = [](pagepool::Client& self, std::span<Request> one) {
    return self.run(one.front()) == Status::ok;
  };
  return run_with(run, client, request, 1);
}

pagepool_status pagepool_run_batch(pagepool_client* client, pagepool_request* requests, size_t count) {
  const auto run = [](pagepool::Client& self, std::span<Request> batch) { return self.run(batch); };
  return run_with(run, client, requests, count);
}

pagepool_status pagepool_run_unfinished(pagepool_client* client, pagepool_request* requests, size_t count) {
  return run_with(&pagepool::Client::run_unfinished, client, requests, count);
}

pagepool_status pagepool_run_anew(pagepool_client* client, pagepool_request* requests, size_t count) {
  return run_with(&pagepool::Client::run_anew, client, requests, count);
}

pagepool_status pagepool_read_bytes(pagepool_client* client, const pagepool_region* region, uint64_t offset,
                                    void* into, size_t length) {
  std::vector<Request> batch;
  const pagepool_status refusal = guarded([&] {
    batch = Request::read_bytes(from_c(region), offset, bytes_at(static_cast<std::byte*>(into), length));
  });
  return refusal != PAGEPOOL_OK ? refusal : run_unfinished(client, batch);
}

pagepool_status pagepool_write_bytes(pagepool_client* client, const pagepool_region* region, uint64_t offset,
                                     const void* from, size_t length) {
  std::span<const std::byte> bytes;
  std::vector<Request> batch;
  bool is_repeat = false;
  const pagepool_status refusal = guarded([&] {
    bytes = bytes_at(static_cast<const std::byte*>(from), length);
    batch = Request::write_bytes(from_c(region), offset, bytes);
    is_repeat = required(client, "client")->unfinished_writes->resume(batch, bytes);
  });
  if (refusal != PAGEPOOL_OK) return refusal;
  pagepool_status status = run_unfinished(client, batch);
  // A repeat may have been meant as a new write, so it succeeds only if that would make no difference.
  if (status == PAGEPOOL_OK && is_repeat) status = check_still_there(client, batch);
  if (status == PAGEPOOL_OK || status == PAGEPOOL_AMBIGUOUS) return status;
  if (is_repeat && std::ranges::any_of(batch, is_beyond_finishing)) {
    return fail(
        Status::ambiguous,
        "this call repeats one that failed, and whether all of that landed can no longer be told. The "
        "next call writes the bytes anew");
  }
  guarded([&] { client->unfinished_writes->keep(std::move(batch), bytes); });
  return status;
}

pagepool_status pagepool_submit(pagepool_client* client, pagepool_request* requests, size_t count,
                                pagepool_completion done, size_t* started) {
  return guarded([&] {
    *required(started, "started") = 0;
    required(done, "done");
    pagepool::Completion complete = [done](Request& request) {
      done(reinterpret_cast<pagepool_request*>(&request));
    };
    if (required(client, "client")->unfinished_writes->has_any()) {
      complete = [complete, writes = client->unfinished_writes](Request& request) {
        writes->on_accessed({&request, 1});
        complete(request);
      };
    }
    *started = client->submit(as_requests(requests, count), complete);
  });
}

pagepool_status pagepool_flush(pagepool_client* client) {
  return guarded([&] { required(client, "client")->flush(); });
}

const char* pagepool_status_name(pagepool_status status) { return to_string(Status{status}); }

const char* pagepool_last_error() { return last_error.data(); }
