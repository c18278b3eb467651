#pragma once

#include <algorithm>
#include <cstring>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "bench/backend.h"
#include "bench/contents.h"
#include "protocol/operations.h"

namespace pagepool::bench {

enum class Flaw : uint8_t {
  kNone,
  // These are allowed.
  kRefusesSome,
  kDoubtsSome,
  kLandsLate,  ///< A write that was left in doubt for good lands after later ones.
  kStallsOnce,
  // These make one read in a hundred wrong.
  kStale,
  kTorn,
  kZeroed,
  kMisplaced,
  kFlippedBit,
  kUnfilled,
  // And these one addition.
  kLosesAddition,
  kAddsTwice,
};

/// Pages in memory. Each request takes effect, and later returns, at a random point among the others.
class FlawedStore final : public Backend {
 public:
  static constexpr Duration kStall = 100ms;

  FlawedStore(uint64_t pages, bool versions, Flaw flaw) : pages_(pages), versions_(versions), flaw_(flaw) {}

  [[nodiscard]] uint64_t pages() const override { return pages_.size(); }
  [[nodiscard]] bool has_versions() const override { return versions_; }
  std::unique_ptr<ClientGroup> connect(Range /*clients*/) override {
    return std::make_unique<Clients>(*this);
  }
  RangeMap<Holding> pages_on(const std::string& /*server*/) override {
    RangeMap<Holding> held;
    held.assign({0, pages() / 4}, Holding::kPrimary);
    held.assign({pages() / 4, pages() / 2}, Holding::kBackup);
    return held;
  }

  [[nodiscard]] uint64_t requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  struct Page {
    Contents now{};
    Contents before{};
    uint64_t version = 0;
  };

  class Clients final : public ClientGroup {
   public:
    explicit Clients(FlawedStore& store) : store_(store) {}

    void submit(uint32_t /*client*/, Request& request) override { sent_.push_back(&request); }
    void run(uint32_t /*client*/, Request& request) override { store_.apply(request); }
    void poll(Duration timeout, std::vector<Request*>& done) override {
      if (sent_.empty() && applied_.empty()) std::this_thread::sleep_for(timeout);
      if (!applied_.empty() && random_() % 2 == 0) {
        done.push_back(take_any(applied_));
      } else if (!sent_.empty()) {
        store_.apply(*applied_.emplace_back(take_any(sent_)));
      }
    }

   private:
    Request* take_any(std::vector<Request*>& requests) {
      std::swap(requests[random_() % requests.size()], requests.back());
      Request* request = requests.back();
      requests.pop_back();
      return request;
    }

    FlawedStore& store_;
    std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    std::vector<Request*> sent_;
    std::vector<Request*> applied_;
  };

  void apply(Request& request) {
    const std::lock_guard lock(mutex_);
    const Flaw flaw = ++requests_ % 100 == 0 ? flaw_ : Flaw::kNone;
    if (flaw == Flaw::kStallsOnce && requests_ == 100) std::this_thread::sleep_for(kStall);
    request.status = flaw == Flaw::kRefusesSome ? Status::retry : Status::ok;
    if (!request.ok() || std::exchange(request.in_doubt, false)) return;
    if (!is_write(request.operation)) return read(request, flaw);
    if (flaw == Flaw::kLandsLate) {
      delay(request);
    } else {
      write(request);
    }
    if (flaw == Flaw::kAddsTwice) write(request);
    if (flaw == Flaw::kLosesAddition) pages_[request.page].now.counter -= request.operand;
    request.in_doubt = flaw == Flaw::kLandsLate || (flaw == Flaw::kDoubtsSome && request.ok());
    if (request.in_doubt) request.status = Status::in_doubt;
    request.ticket = flaw == Flaw::kDoubtsSome ? UINT64_MAX : 0;
  }

  void delay(const Request& request) {
    if (late_.from != nullptr) write(late_);
    std::memcpy(&late_contents_, request.from, kPageSize);
    late_ = request;
    late_.from = reinterpret_cast<const std::byte*>(&late_contents_);
  }

  void write(Request& request) {
    Page& page = pages_[request.page];
    if (request.operation == Operation::write_if && request.operand != page.version) {
      request.status = Status::conflict;
    } else if (request.operation == Operation::fetch_add) {
      request.previous = std::exchange(page.now.counter, page.now.counter + request.operand);
      ++page.version;
    } else {
      page.before = page.now;
      std::memcpy(&page.now, request.from, kPageSize);
      ++page.version;
    }
    request.version = versions_ ? page.version : 0;
  }

  void read(Request& request, Flaw flaw) {
    const Page& page = pages_[request.page];
    Contents answer = page.now;
    if (flaw == Flaw::kStale && page.version > 1) answer = page.before;
    if (flaw == Flaw::kTorn) std::copy_n(&page.before.filler[300], 8, &answer.filler[300]);
    if (flaw == Flaw::kZeroed) answer = {};
    if (flaw == Flaw::kMisplaced) answer = pages_[(request.page + 1) % pages()].now;
    if (flaw == Flaw::kFlippedBit) answer.filler[requests_ % Contents::kFillerWords] ^= 1U;
    if (flaw != Flaw::kUnfilled) std::memcpy(request.into, &answer, size_of_output(request));
    request.version = versions_ ? page.version : 0;
  }

  std::mutex mutex_;
  std::vector<Page> pages_;
  bool versions_;
  Flaw flaw_;
  uint64_t requests_ = 0;
  Request late_;
  Contents late_contents_{};
};

}  // namespace pagepool::bench
