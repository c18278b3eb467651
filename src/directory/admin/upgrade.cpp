// The pool's format level, for operators.
#include <fmt/core.h>

#include "base/check.h"
#include "directory/admin/admin.h"
#include "directory/serving/file_check.h"
#include "directory/serving/format_gate.h"

namespace pagepool::directory {

Json Admin::upgrade(const Fields& fields) {
  fields.allow({"level", "abandon_timed_out"});
  const bool went_by_files = !term_.keeps_settings();
  if (went_by_files && !term_.watch.has_gathered())
    throw Rejection("refused", "the leader is new, and has yet to hear from every server; try again");
  // Only a server that is in touch can say what its file asks for.
  for (const auto& [id, server] : term_.table.servers()) {
    if (!went_by_files || fields.number("level") <= term_.format_level()) break;
    if (is_missing(server)) {
      throw Rejection("refused", fmt::format("{0} is missing: start it, or run 'pagepool declare-dead {0}'",
                                             server.name()));
    }
    // The old level has not stored whether it may use the reserve, or is to end with the server's process.
    if (server.is_draining() && copies_left_on(server) > 0)
      throw Rejection("refused", fmt::format("{} is draining: wait for that, or cancel it", server.name()));
  }
  if (const auto why_not =
          FormatGate(term_).raise(fields.number("level"), fields.flag_or("abandon_timed_out", false)))
    throw Rejection("refused", *why_not);
  // A server whose clock cannot be trusted may have said so only in its own file, which now stops counting.
  if (went_by_files && term_.keeps_settings()) {
    const auto hazard = settings_.change(wariest_settings(term_));
    POOL_CHECK(!hazard, "trusting clocks less is refused: {}", hazard.value_or(""));
  }
  return {{"format", describe_format()}};
}

Json Admin::describe_format() const {
  const uint32_t newest = term_.own_levels().newest;
  return {
      {"level", term_.format_level()}, {"newest", newest}, {"too_old", FormatGate(term_).lacking(newest)}};
}

}  // namespace pagepool::directory
