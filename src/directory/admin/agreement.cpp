#include "directory/admin/agreement.h"

#include "protocol/agreement.h"

namespace pagepool::directory {

bool exceeds(const Json& cost, const Fields& agreed, const char* name) {
  if (!agreed.has(name)) return false;
  // Names were agreed to as they were shown.
  const Json shown = Json::parse(to_text(cost.at(name)));
  if (agreed.has_text(name)) return agreed.text(name) != fingerprint_of_list(to_text(shown));
  if (shown.is_array()) {
    return std::ranges::any_of(shown, [&](const Json& server) {
      return std::ranges::count(agreed.texts(name), server.get<std::string>()) == 0;
    });
  }
  auto pages = agreed.numbers(name);
  return std::ranges::any_of(shown.get<std::map<std::string, uint64_t>>(),
                             [&](const auto& region) { return region.second > pages[region.first]; });
}

}  // namespace pagepool::directory
