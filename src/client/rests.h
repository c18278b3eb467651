#pragma once

#include <map>
#include <memory>

#include "client/lineup.h"

namespace pagepool {

/// What submit() was given and had no room for. A call that begins where one stopped carries on its batch.
///
/// A rest that the program gives up stays until a call is given its address, so there are never more than
/// the program has had room for requests. None is dereferenced.
class Rests {
 public:
  struct Rest {
    size_t size = 0;
    std::shared_ptr<Course> course;
  };

  /// The one that `requests` begin with, or null.
  [[nodiscard]] const Rest* find(std::span<const Request> requests) const {
    const auto found = by_first_.find(requests.data());
    return found == by_first_.end() ? nullptr : &found->second;
  }

  void add(std::span<const Request> batch, std::shared_ptr<Course> course) {
    by_first_.insert_or_assign(batch.data(), Rest{batch.size(), std::move(course)});
  }

  /// A call has taken `requests`. It needs no memory.
  void pass(std::span<const Request> requests) {
    if (by_first_.empty()) return;
    const Request* end = requests.data() + requests.size();
    auto own = by_first_.extract(requests.data());
    by_first_.erase(by_first_.lower_bound(requests.data()), by_first_.lower_bound(end));
    if (!own || own.mapped().size <= requests.size()) return;
    own.key() = end;
    own.mapped().size -= requests.size();
    by_first_.erase(end);
    by_first_.insert(std::move(own));
  }

 private:
  std::map<const Request*, Rest> by_first_;
};

}  // namespace pagepool
