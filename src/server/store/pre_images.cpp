#include "server/store/pre_images.h"

namespace pagepool {

bool PreImages::add(PageKey key, const std::optional<StoredPage>& page) {
  if (!page) {
    unwritten_.insert(key);
    return true;
  }
  if (!pages_.put(key, page->stamp, page->data)) return false;
  ++size_;
  return true;
}

std::optional<StoredPage> PreImages::at_cut(PageKey key, const std::optional<StoredPage>& now) const {
  if (unwritten_.contains(key)) return std::nullopt;
  const auto kept = pages_.find(key);
  return kept ? kept : now;
}

// No page becomes unwritten, so those of the cut are among today's.
Scan PreImages::describe(const PageStore& now, Range range) const {
  return now.describe(range, [&](const StoredPage& page) { return at_cut(page.key, page); });
}

Range PreImages::with_few_unwritten(Range range) const {
  constexpr size_t kMostAtOnce = 4096;
  auto next = unwritten_.lower_bound(range.first);
  for (size_t count = 0; next != unwritten_.end() && *next < range.end; ++next, ++count) {
    if (count == kMostAtOnce) return {range.first, *next};
  }
  return range;
}

PageStore::Prefix PreImages::prefix(Range range, uint32_t pages) const {
  return pages_.prefix(with_few_unwritten(range), pages);
}

void PreImages::append_to(MovedPreImages& moved, std::vector<Bytes>& data, Range range) const {
  moved.unwritten.assign(unwritten_.lower_bound(range.first), unwritten_.lower_bound(range.end));
  for (auto page = pages_.first_in(range); page; page = pages_.first_in({page->key + 1, range.end})) {
    moved.pages.push_back({page->key, page->stamp.version, page->stamp.checksum});
    data.push_back(page->data);
  }
}

void PreImages::erase(Range range) {
  if (range.empty()) return;
  size_ -= pages_.prefix(range, UINT32_MAX).pages;
  pages_.erase(range);
  unwritten_.erase(unwritten_.lower_bound(range.first), unwritten_.lower_bound(range.end));
}

bool PreImages::erase_some() {
  erase(with_few_unwritten(pages_.slice_of(kEverything)));
  return size_ > 0 || !unwritten_.empty();
}

}  // namespace pagepool
