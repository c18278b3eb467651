#include "client_core/order/misplaced.h"

#include <algorithm>
#include <array>

#include "client_core/order/reruns.h"
#include "client_core/writes/doubts.h"

namespace pagepool {
namespace {

/// What the new work so far does to each byte of one page. It answers as Shape::clashes_with() would for
/// any of that work, in a time that does not grow with it.
class NewWorkOnPage {
 public:
  [[nodiscard]] bool is_empty() const { return is_empty_; }
  void clear() { is_empty_ = true; }

  void add(Shape work) {
    if (std::exchange(is_empty_, false)) uses_.fill(kUnused);
    const uint8_t use = use_by(work);
    for (uint8_t& each : bytes_of(work)) each = each == kUnused || each == use ? use : kExclusive;
  }

  [[nodiscard]] bool clashes_with(Shape write) {
    const auto clashes = [use = use_by(write)](uint8_t each) {
      return each != kUnused && (each == kExclusive || each != use);
    };
    return std::ranges::any_of(bytes_of(write), clashes);
  }

 private:
  static constexpr uint8_t kUnused = UINT8_MAX;
  static constexpr uint8_t kExclusive = UINT8_MAX - 1;

  static uint8_t use_by(Shape work) { return work.commutes() ? raw(work.operation) : kExclusive; }
  std::span<uint8_t> bytes_of(Shape work) {
    return std::span(uses_).subspan(work.first, work.end - work.first);
  }

  bool is_empty_ = true;
  std::array<uint8_t, kPageSize> uses_{};
};

}  // namespace

std::vector<uint64_t> misplaced_failures(std::span<const Request> requests, const Permits& permits) {
  // A write in doubt may have landed, so nothing can be put ahead of it.
  const auto is_unsent = [](const Request& each) {
    return !each.finished() && each.status != Status::ambiguous && is_well_formed(each) &&
           !Doubts::is_rerun(each);
  };
  const auto is_failure = [&](const Request& each) {
    return is_unsent(each) && permits.is_own(mark_in(each));
  };
  const auto is_new_write = [&](const Request& each) {
    return is_write(each.operation) && is_unsent(each) && !is_failure(each) && !was_given_before(each);
  };
  while (!requests.empty() && !is_failure(requests.back())) requests = requests.first(requests.size() - 1);
  requests = {std::ranges::find_if(requests, is_new_write), requests.end()};
  if (requests.empty()) return {};

  std::vector<std::pair<PageKey, const Request*>> by_page;
  for (const Request& each : requests) {
    if (is_failure(each) || is_new_write(each)) by_page.emplace_back(page_key(each.region, each.page), &each);
  }
  std::ranges::sort(by_page);
  std::vector<uint64_t> marks;
  NewWorkOnPage ahead;
  for (size_t index = 0; index < by_page.size(); ++index) {
    const auto& [page, request] = by_page[index];
    if (index > 0 && page != by_page[index - 1].first) ahead.clear();
    const Shape shape = Shape::of(*request);
    if (!is_failure(*request)) {
      if (index + 1 < by_page.size() && by_page[index + 1].first == page) ahead.add(shape);
    } else if (!ahead.is_empty() && (!is_write(request->operation) || ahead.clashes_with(shape))) {
      marks.push_back(mark_in(*request));
      if (!is_write(request->operation)) ahead.add(shape);
    }
  }
  return marks;
}

}  // namespace pagepool
