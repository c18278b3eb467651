// The pool's format level, for operators.
#include "directory/admin/admin.h"
#include "directory/serving/format_gate.h"

namespace pagepool::directory {

Json Admin::upgrade(const Fields& fields) {
  fields.allow({"level", "abandon_timed_out"});
  const uint64_t level = fields.number("level");
  FormatGate gate(term_);
  if (const auto why_not = gate.why_not_raise(level, fields.flag_or("abandon_timed_out", false)))
    throw Rejection("refused", *why_not);
  // First, since a commit may end between the two, and a repeat would then find the level raised.
  if (term_.format_level() < kLevel7 && level >= kLevel7) {
    Settings next = term_.settings;
    next.require_zones = true;  // Until now it may have been off only because the pool is older than it.
    std::ignore = settings_.change(next);
  }
  gate.raise(level);
  return {{"format", describe_format()}};
}

Json Admin::describe_format() const {
  const uint32_t newest = term_.own_levels().newest;
  return {
      {"level", term_.format_level()}, {"newest", newest}, {"too_old", FormatGate(term_).lacking(newest)}};
}

}  // namespace pagepool::directory
