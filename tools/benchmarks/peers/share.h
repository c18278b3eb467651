#pragma once

#include <memory>
#include <stdexcept>
#include <utility>

#include "bench/backend.h"

namespace pagepool::peers {

/// Some pages from all over a store, as a store of their own. Loads on different shares all range over the
/// whole store, and yet each is its pages' only writer, which allows the strictest checks.
///
/// The store is cut into kRows rows, and a share is some columns. It is numbered down each column, so that
/// filling it in order keeps every server busy.
class Share final : public bench::Backend {
 public:
  static constexpr uint64_t kRows = 256;

  /// `from` and `to` are fractions of a row.
  Share(bench::Backend& whole, double from, double to) : whole_(whole), row_(whole.pages() / kRows) {
    const auto column = [&](double fraction) {
      return static_cast<uint64_t>(fraction * static_cast<double>(row_));
    };
    if (from >= 0 && from < to && to <= 1) columns_ = {column(from), column(to)};
    if (columns_.empty()) throw std::invalid_argument("that share has no pages");
  }

  [[nodiscard]] uint64_t pages() const override { return kRows * columns_.size(); }
  [[nodiscard]] bool has_versions() const override { return whole_.has_versions(); }
  std::unique_ptr<bench::ClientGroup> connect(Range clients) override {
    return std::make_unique<Clients>(*this, whole_.connect(clients));
  }
  RangeMap<bench::Holding> pages_on(const std::string& /*server*/) override {
    throw std::invalid_argument("a share cannot watch a server");
  }

 private:
  /// A request has its number in the whole store only while it is there.
  class Clients final : public bench::ClientGroup {
   public:
    Clients(const Share& share, std::unique_ptr<ClientGroup> whole)
        : share_(share), whole_(std::move(whole)) {}

    void open(uint32_t client) override { whole_->open(client); }
    void renew(uint32_t client) override { whole_->renew(client); }

    void submit(uint32_t client, Request& request) override {
      enter(request);
      whole_->submit(client, request);
    }

    void poll(Duration timeout, std::vector<Request*>& done) override {
      const size_t earlier = done.size();
      whole_->poll(timeout, done);
      for (size_t i = earlier; i < done.size(); ++i) leave(*done[i]);
    }

    void run(uint32_t client, Request& request) override {
      enter(request);
      whole_->run(client, request);
      leave(request);
    }

   private:
    void enter(Request& request) const {
      request.page = request.page % kRows * share_.row_ + share_.columns_.first + request.page / kRows;
    }
    void leave(Request& request) const {
      request.page =
          (request.page % share_.row_ - share_.columns_.first) * kRows + request.page / share_.row_;
    }

    const Share& share_;
    std::unique_ptr<ClientGroup> whole_;
  };

  bench::Backend& whole_;
  uint64_t row_;
  Range columns_;
};

}  // namespace pagepool::peers
