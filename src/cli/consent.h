#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace pagepool {

/// Lets a person stop a command that cannot be undone. A script has nobody to ask.
struct Consent {
  static constexpr const char* kHelp = "Go ahead without asking";

  bool given = false;  ///< By --yes.

  [[nodiscard]] bool must_ask() const;
  /// Says what would be lost. Throws unless the answer to `question` is yes.
  static void ask(std::string_view loss, std::string_view question);
  /// For what could cost pages that the command does not name. Without --yes it asks, and a script is
  /// refused.
  void require(std::string_view loss, std::string_view question) const;
};

/// What a command passes back for a list of servers or regions that its dry run has shown.
[[nodiscard]] nlohmann::json agreement_to(const nlohmann::json& shown);

}  // namespace pagepool
