#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// When regions were last used, and when they expire.
///
/// An expiry destroys data, so it does not go by the date, which may be wrong on any machine. It counts the
/// time for which a leader has run and heard half of the servers. In an outage a job could not extend its
/// expiry, so that time does not count.
class RegionTimes {
 public:
  explicit RegionTimes(Term& term)
      : term_(term), led_(term.table.time_led().seconds * 1s), counted_to_(term.now()) {}

  void stamp_new(RegionRecord& record, std::string maker) const;
  /// As set_expiry(), for a record that the caller stores.
  void stamp_expiry(RegionRecord& record, uint64_t seconds);
  void on_use(uint32_t region) { used_[region] = term_.now(); }
  /// With zero `seconds`, it never expires.
  void set_expiry(RegionRecord record, uint64_t seconds);
  [[nodiscard]] bool has_expired(const RegionRecord& record) const;
  [[nodiscard]] RegionFacts facts(const RegionRecord& record) const;
  /// Stores what the next leader needs. Now and then it returns the names of the regions that have expired.
  [[nodiscard]] std::vector<std::string> run();

 private:
  [[nodiscard]] uint64_t seconds_led() const { return led_ / 1s; }
  void count_time();
  [[nodiscard]] uint64_t date_s() const { return term_.outbox.date(term_.now()) / 1s; }
  [[nodiscard]] uint64_t last_use(const RegionRecord& record) const;

  Term& term_;
  Duration led_;
  Instant counted_to_;
  absl::btree_map<uint32_t, Instant> used_;
  Trigger trigger_;
};

}  // namespace pagepool::directory
