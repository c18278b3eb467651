#include "bench/history.h"

#include <fmt/format.h>

#include <array>

#include "runtime/system.h"

namespace pagepool::bench {
namespace {

/// The columns from `id` to `expected`.
std::string describe(const Access& access, uint64_t client) {
  constexpr std::array kNames{"read", "write", "write_if", "fetch_add"};
  const uint64_t expected = access.operation == Operation::write_if ? access.request.operand : 0;
  return fmt::format("{} {} {} {} {} {}", access.call, client,
                     kNames.at(static_cast<size_t>(access.operation)), access.request.page, access.value,
                     expected);
}

}  // namespace

History::History(const std::string& path, uint32_t writer) : path_(path), file_(path) {
  if (!file_) throw_errno("cannot write " + path_);
  const Duration offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  append(fmt::format("# pagepool-history 1 writer={} machine={} wall_offset_ns={}\n", writer, own_hostname(),
                     offset.count()),
         true);
}

void History::record_call(Access& access, uint64_t client) {
  access.call = ++calls_;
  if (access.operation == Operation::read) return;
  append(fmt::format("call {} 0 0 - 1 {} 0\n", describe(access, client), nanoseconds_of(access.invoked)),
         true);
}

void History::record_return(const Access& access, uint64_t client, Time returned) {
  const Request& request = access.request;
  const bool read_page = access.operation == Operation::read && request.ok();
  append(fmt::format("return {} {} {} {} {:d} {} {}\n", describe(access, client),
                     additions_in(read_page ? access.contents.counter : request.previous), request.version,
                     to_string(request.status), request.in_doubt, nanoseconds_of(access.invoked),
                     nanoseconds_of(returned)),
         false);
}

void History::append(std::string_view line, bool at_once) {
  const std::lock_guard lock(mutex_);
  file_ << line;
  if (at_once) file_.flush();
  if (!file_) throw_errno("cannot write " + path_);
}

}  // namespace pagepool::bench
