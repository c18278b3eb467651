#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "client/lineup.h"

namespace pagepool {

/// What submit() was given and had no room for. A call that begins where one stopped carries on its batch.
///
/// Once all of it is taken, an empty rest stays as the batch's *end*, where a queue puts copies of its
/// failures. New work that begins there is a batch of its own, and the end moves behind it.
///
/// A rest that the program gives up stays until a call is given its address, so there are never more than
/// the program has had room for requests. None is dereferenced.
class Rests {
 public:
  struct Rest {
    size_t size = 0;
    std::shared_ptr<Course> course;
  };

  /// The one that `requests` begin with, or null. It is not empty.
  [[nodiscard]] const Rest* find(std::span<const Request> requests) const {
    const auto found = by_first_.find(requests.data());
    return found == by_first_.end() || found->second.size == 0 ? nullptr : &found->second;
  }

  /// The batch whose rest or end `requests` begin with, or null.
  [[nodiscard]] std::shared_ptr<Course> course_before(std::span<const Request> requests) const {
    const auto found = by_first_.find(requests.data());
    return found == by_first_.end() ? nullptr : found->second.course;
  }

  void add(std::span<const Request> batch, std::shared_ptr<Course> course) {
    by_first_.insert_or_assign(batch.data(), Rest{batch.size(), std::move(course)});
  }

  /// Another batch has the address of the rest that `requests` begin with.
  void drop(std::span<const Request> requests) { by_first_.erase(requests.data()); }

  /// A call has taken `requests`. It needs no memory.
  void pass(std::span<const Request> requests) {
    if (by_first_.empty()) return;
    const Request* end = requests.data() + requests.size();
    auto own = by_first_.extract(requests.data());
    by_first_.erase(by_first_.lower_bound(requests.data()), by_first_.lower_bound(end));
    if (!own) return;
    own.key() = end;
    own.mapped().size -= std::min(own.mapped().size, requests.size());
    if (own.mapped().size == 0 && find({end, end}) != nullptr) return;
    by_first_.erase(end);
    by_first_.insert(std::move(own));
  }

 private:
  std::map<const Request*, Rest> by_first_;
};

}  // namespace pagepool
