#pragma once

#include <string_view>

namespace pagepool {

/// Lets a person stop a command that cannot be undone. A script has nobody to ask, and goes ahead.
struct Consent {
  static constexpr const char* kHelp = "On a terminal, go ahead without asking";

  bool given = false;  ///< By --yes.

  [[nodiscard]] bool must_ask() const;
  /// Says what would be lost. Throws unless the answer to `question` is yes.
  static void ask(std::string_view loss, std::string_view question);
};

}  // namespace pagepool
