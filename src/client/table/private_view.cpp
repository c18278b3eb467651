#include "client/table/private_view.h"

#include "client/table/private_pages.h"

namespace pagepool::hashing {
namespace {

/// Until the table doubles or its round ends, its log stays and its buckets only gain.
class PagesOfOneRound final : public PageArray {
 public:
  PagesOfOneRound(Storage shared, const Header& header)
      : shared_(std::move(shared)), round_(header.round), depth_(header.depth()) {}

  void run(std::span<Request> batch) override {
    shared_.run(batch);
    const Header now = shared_.header();
    if (now.round != round_ || now.depth() != depth_)
      throw Error(Status::retry,
                  "the table had no room to grow, and has found some since: make the call again");
  }
  void grow(uint64_t /*pages*/) override {}
  void seal() override {}

 private:
  Storage shared_;
  uint64_t round_;
  uint64_t depth_;
};

}  // namespace

// The marks are copied first, or one that others raise would vouch for a bucket that was copied before that.
Storage private_view_of(const Storage& shared, uint64_t most_pages) {
  Header header = shared.header();
  const auto pages = std::make_shared<PrivatePages>(
      Storage(std::make_shared<PagesOfOneRound>(shared, header)), header.end, most_pages);
  pages->copy_first(Header::mark_at(header.partitions - 1) / kPageSize + 1);
  const Storage own(pages);
  header.edits.claims_page = 0;
  own.replace({header, own.header().version});
  return own;
}

}  // namespace pagepool::hashing
