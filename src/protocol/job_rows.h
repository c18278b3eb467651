#pragma once

#include "protocol/directory_messages.h"
#include "protocol/names.h"

namespace pagepool {

/// What `top` lists a client's waits under. Processes with no job go together if they differ only in the
/// number at the end of their names. One that has not chosen a name has "hostname:pid", and goes by its
/// program.
[[nodiscard]] inline std::string row_in_top(const Enrol& enrol) {
  if (!enrol.job.empty()) return enrol.job;
  const size_t stem = enrol.name.find_last_not_of("0123456789") + 1;
  const bool is_numbered = stem < enrol.name.size();
  if ((stem == 0 || (is_numbered && enrol.name[stem - 1] == ':')) && is_valid_name(enrol.program))
    return enrol.program;
  const size_t end = enrol.name.find_last_not_of("-_./:# ", stem - 1) + 1;
  return is_numbered && stem > 0 && end > 0 ? enrol.name.substr(0, end) : enrol.name;
}

}  // namespace pagepool
