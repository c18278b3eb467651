// The clients that a View names, in whichever form.
#pragma once

#include "protocol/directory_messages.h"

namespace pagepool {

inline std::vector<ClientId> each_of(const PackedIds& packed, std::vector<ClientId> listed) {
  for (const Range ids : unpack_ids(packed)) {
    for (uint64_t id = ids.first; id < ids.end; ++id) listed.push_back(ClientId{id});
  }
  return listed;
}

inline std::vector<ClientId> enrolled_by(const View& view) {
  std::vector<ClientId> listed;
  listed.reserve(view.enrolled.size());
  for (const LiveClient& client : view.enrolled) listed.push_back(client.id);
  return each_of(view.ranges.enrolled, std::move(listed));
}

inline std::vector<ClientId> retired_by(const View& view) { return each_of(view.ranges.retired, {}); }

}  // namespace pagepool
