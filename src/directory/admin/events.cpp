// The pool's record of what has happened, for operators.
#include "directory/admin/admin.h"

namespace pagepool::directory {

Json Admin::events(const Fields& fields) const {
  fields.allow({"after"});
  const uint64_t after = fields.number_or("after", 0);
  std::vector<const EventRecord*> later;
  for (const auto& [kind, events] : term_.table.events()) {
    for (const EventRecord& event : events) {
      if (event.number > after) later.push_back(&event);
    }
  }
  std::ranges::sort(later, {}, &EventRecord::number);
  Json listed = Json::array();
  for (const EventRecord* event : later) {
    listed.push_back({{"number", event->number},
                      {"unix_ms", event->unix_ms},
                      {"kind", event->kind},
                      {"text", event->text},
                      {"caller", event->caller.empty() ? Json() : Json(event->caller)}});
  }
  return {{"events", std::move(listed)}};
}

}  // namespace pagepool::directory
