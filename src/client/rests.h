#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "client/lineup.h"

namespace pagepool {

/// What submit() was given and had no room for. A call that begins where one stopped carries on its batch.
/// So does one that is given a copy, which is known by the name that a rest's requests carry in `version`.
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

  /// Gives that name to those of `requests` that have no outcome to keep. It goes as each one starts.
  static void set_name(std::span<Request> requests, uint64_t name) {
    for (Request& request : requests) {
      if (can_have_name(request)) request.version = name;
    }
  }
  /// The name of the rest that `requests` begin with, wherever that was, or zero.
  [[nodiscard]] static uint64_t name_in(std::span<const Request> requests) {
    for (const Request& request : requests) {
      if (request.ok()) break;
      if (can_have_name(request)) return request.version;
    }
    return 0;
  }

  /// The rest with this name, if it has any requests left, now lies at `place`. Returns whether it has moved.
  bool follow(uint64_t name, const Request* place) {
    if (name == 0) return false;
    const auto is_meant = [&](const auto& entry) {
      return entry.second.size > 0 && entry.second.course->laps.name() == name;
    };
    if (const auto here = by_first_.find(place); here != by_first_.end() && is_meant(*here)) return false;
    const auto found = std::ranges::find_if(by_first_, is_meant);
    if (found == by_first_.end()) return false;
    auto moved = by_first_.extract(found);
    moved.key() = place;
    by_first_.erase(place);
    by_first_.insert(std::move(moved));
    return true;
  }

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
  [[nodiscard]] static bool can_have_name(const Request& request) {
    return !request.finished() && request.status != Status::ambiguous;
  }

  std::map<const Request*, Rest> by_first_;
};

}  // namespace pagepool
