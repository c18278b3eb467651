#include "unfinished_writes.h"

#include <algorithm>
#include <string_view>

#include "client_core/order/shape.h"

namespace pagepool::c {
namespace {

size_t hash_of_bytes(std::span<const std::byte> bytes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace

UnfinishedWrites::Place UnfinishedWrites::begin_of(const Request& request) {
  return {request.region, request.page, Shape::of(request).first};
}

UnfinishedWrites::Place UnfinishedWrites::end_of(const Request& request) {
  return {request.region, request.page, Shape::of(request).end};
}

bool UnfinishedWrites::resume(std::span<Request> batch, std::span<const std::byte> bytes) {
  if (batch.empty() || !has_any_) return false;
  std::unique_lock held(mutex_);
  const auto found = by_end_.find(end_of(batch.back()));
  if (found == by_end_.end() || begin_of(found->second.batch.front()) != begin_of(batch.front()))
    return false;
  const Write earlier = std::move(by_end_.extract(found).mapped());
  has_any_ = !by_end_.empty();
  held.unlock();
  if (earlier.hash != hash_of_bytes(bytes)) return false;
  for (size_t index = 0; index < batch.size(); ++index) {
    const std::byte* from = batch[index].from;
    batch[index] = earlier.batch[index];
    batch[index].from = from;
  }
  return true;
}

void UnfinishedWrites::keep(std::vector<Request> batch, std::span<const std::byte> bytes) {
  if (std::ranges::none_of(batch, [](const Request& each) { return each.ok() || each.in_doubt; })) return;
  const size_t hash = hash_of_bytes(bytes);
  const Place end = end_of(batch.back());
  const std::scoped_lock held(mutex_);
  forget(begin_of(batch.front()), end);
  if (by_end_.size() == kMost)
    by_end_.erase(
        std::ranges::min_element(by_end_, {}, [](const auto& entry) { return entry.second.number; }));
  by_end_.emplace(end, Write{std::move(batch), hash, ++kept_});
  has_any_ = true;
}

void UnfinishedWrites::on_accessed(std::span<const Request> requests) {
  if (!has_any_) return;
  const std::scoped_lock held(mutex_);
  for (const Request& request : requests) forget(begin_of(request), end_of(request));
  has_any_ = !by_end_.empty();
}

void UnfinishedWrites::forget(Place begin, Place end) {
  auto each = by_end_.upper_bound(begin);
  while (each != by_end_.end() && begin_of(each->second.batch.front()) < end) each = by_end_.erase(each);
}

}  // namespace pagepool::c
