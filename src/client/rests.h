#pragma once

#include <algorithm>
#include <bit>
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
/// A rest that the program gives up stays until a call is given its address. It is then *displaced*, since a
/// copy may yet come, and is known by its name alone. None is dereferenced.
class Rests {
 public:
  /// Only those count that have a failure, or a request under way, for a copy to stay behind. A copy of
  /// an older one is held back once on every page.
  static constexpr size_t kMostDisplaced = 1024;

  struct Names {
    std::map<uint64_t, const Request*> firsts;  ///< Each with the first request that carries it.
    std::vector<Marked> call;                   ///< All that came with them, sorted.
  };
  struct Rest {
    [[nodiscard]] bool may_have_copies() const { return size > 0 || course->has_uncounted_copies; }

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

  /// The names, other than `own`, of all the rests that a `part` of `call` comes from.
  [[nodiscard]] static Names names_in(std::span<const Request> part, std::span<const Request> call,
                                      uint64_t own = 0) {
    Names names;
    for (const Request& request : part) {
      if (request.version != 0 && request.version != own && can_have_name(request))
        names.firsts.try_emplace(request.version, &request);
    }
    if (names.firsts.empty()) return names;
    for (const Request& request : call)
      names.call.emplace_back(page_key(request.region, request.page),
                              request.finished() ? 0 : mark_in(request));
    std::ranges::sort(names.call);
    return names;
  }

  /// Makes `course` stay behind the batches whose rests have joined it. One that is still at home as a rule
  /// comes with its batch's failures, which other calls may have finished since.
  void put_behind(const Names& names, Course& course) const {
    for (const auto& [name, place] : names.firsts) {
      if (name == course.laps.name()) continue;
      const std::shared_ptr<Course> origin = course_named(name);
      if (origin && (!origin->home.contains(address_of(place)) || origin->may_fail_outside(names.call)))
        course.stay_behind(origin);
    }
  }

  /// The rest with this name, if it has any requests left, now begins `copy`. Returns whether it has moved.
  bool follow(uint64_t name, std::span<const Request> copy) {
    const Request* place = copy.data();
    const auto is_meant = [&](const auto& entry) {
      return entry.second.size > 0 && entry.second.course->laps.name() == name;
    };
    const auto here = by_first_.find(place);
    if (here != by_first_.end() && is_meant(*here)) return false;
    Node moved;
    const auto search = [&](auto& rests) {
      const auto found = name == 0 || moved ? rests.end() : std::ranges::find_if(rests, is_meant);
      if (found != rests.end()) moved = rests.extract(found);
    };
    search(by_first_);
    search(displaced_);
    if (const std::shared_ptr<Course> course = name == 0 || moved ? nullptr : course_named(name))
      moved = displaced_.extract(displaced_.emplace(nullptr, Rest{copy.size(), course}));
    if (!moved) return false;
    put(std::move(moved), place);
    return true;
  }

  /// Comes before a call takes requests from `place` that bring `name`. If they are not those that were left
  /// there, they may be changed ones, which carry the batch on, or other work in an array that was copied.
  /// Returns whether they are not.
  bool expect_copy_unless(uint64_t name, const Request* place) {
    const Rest* rest = find({place, place});
    if (rest == nullptr || rest->course->laps.name() == name) return false;
    return by_first_.at(place).course->has_uncounted_copies = true;
  }

  /// Makes whatever lies in the place of a rest a part of it. Unless that `has_moved`, only the first can be
  /// others.
  void adopt(std::span<Request> call, bool has_moved) const {
    const Rest& rest = *find(call);
    const uint64_t name = rest.course->laps.name();
    std::span<Request> requests = call.first(std::min(rest.size, call.size()));
    if (!has_moved) requests = {requests.begin(), std::ranges::find(requests, name, &Request::version)};
    put_behind(names_in(requests, call, name), *rest.course);
    set_name(requests, name);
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
    const Range array{address_of(batch.data()), address_of(batch.data() + batch.size())};
    Range& home = course->home;
    if (home.empty()) home = array;
    if (home.first <= array.first && array.first <= home.end) home.end = std::max(home.end, array.end);
    by_first_.insert_or_assign(batch.data(), Rest{batch.size(), std::move(course)});
  }

  /// Another batch has the address of the rest that `requests` begin with.
  void drop(std::span<const Request> requests) { displace(by_first_.extract(requests.data())); }

  /// A call has taken `requests`. It needs no memory.
  void pass(std::span<const Request> requests) {
    if (by_first_.empty()) return;
    const Request* end = requests.data() + requests.size();
    auto own = by_first_.extract(requests.data());
    for (auto next = by_first_.lower_bound(requests.data()), last = by_first_.lower_bound(end); next != last;)
      displace(by_first_.extract(next++));
    if (!own) return;
    own.mapped().size -= std::min(own.mapped().size, requests.size());
    if (own.mapped().size > 0 || find({end, end}) == nullptr) put(std::move(own), end);
  }

 private:
  using Node = std::map<const Request*, Rest>::node_type;

  [[nodiscard]] static uint64_t address_of(const Request* place) { return std::bit_cast<uint64_t>(place); }

  /// Null if no copy of its rest is left, or has anything to stay behind.
  [[nodiscard]] std::shared_ptr<Course> course_named(uint64_t name) const {
    std::shared_ptr<Course> course;
    const auto search = [&](const auto& rests) {
      for (const auto& [place, rest] : rests) {
        if (rest.may_have_copies() && rest.course->laps.name() == name) course = rest.course;
      }
    };
    search(by_first_);
    search(displaced_);
    if (course || !forgotten_.contains(name)) return course;
    course = std::make_shared<Course>();
    course->is_forgotten = course->has_writes = true;
    return course;
  }

  void put(Node rest, const Request* place) {
    displace(by_first_.extract(place));
    rest.key() = place;
    by_first_.insert(std::move(rest));
  }

  void displace(Node rest) {
    if (!rest || !rest.mapped().may_have_copies() || !rest.mapped().course->holds_back()) return;
    std::erase_if(displaced_, [&](const auto& entry) {
      return entry.second.course == rest.mapped().course || !entry.second.course->holds_back();
    });
    if (displaced_.size() == kMostDisplaced) {
      const uint64_t name = displaced_.extract(displaced_.begin()).mapped().course->laps.name();
      forgotten_ = {std::min(forgotten_.first, name), std::max(forgotten_.end, name + 1)};
    }
    rest.key() = nullptr;
    displaced_.insert(std::move(rest));
  }

  [[nodiscard]] static bool can_have_name(const Request& request) {
    return !request.finished() && request.status != Status::ambiguous;
  }

  std::map<const Request*, Rest> by_first_;
  std::multimap<const Request*, Rest> displaced_;  ///< Oldest first. It is a map only to take those nodes.
  Range forgotten_{UINT64_MAX, 0};                 ///< Spans the names of those for which it had no room.
};

}  // namespace pagepool
