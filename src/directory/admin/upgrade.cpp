// The pool's format level, for operators.
#include "directory/admin/admin.h"
#include "directory/serving/format_gate.h"

namespace pagepool::directory {

Json Admin::upgrade(const Fields& fields) {
  fields.allow({"level", "abandon_timed_out"});
  if (const auto why_not =
          FormatGate(term_).raise(fields.number("level"), fields.flag_or("abandon_timed_out", false)))
    throw Rejection("refused", *why_not);
  return {{"format", describe_format()}};
}

Json Admin::describe_format() const {
  const uint32_t newest = term_.own_levels().newest;
  return {
      {"level", term_.format_level()}, {"newest", newest}, {"too_old", FormatGate(term_).lacking(newest)}};
}

}  // namespace pagepool::directory
