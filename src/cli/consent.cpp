#include "cli/consent.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "base/standard_error.h"
#include "protocol/agreement.h"

namespace pagepool {

// A question that goes to a file would wait for an answer from someone who cannot see it.
bool Consent::must_ask() const { return !given && isatty(STDIN_FILENO) == 1 && isatty(STDERR_FILENO) == 1; }

void Consent::require(std::string_view loss, std::string_view question) const {
  if (must_ask()) return ask(loss, question);
  if (!given) throw std::runtime_error(fmt::format("{} Give --yes to go ahead", loss));
}

void Consent::ask(std::string_view loss, std::string_view question) {
  print_error(fmt::format("{}\n{} [y/N] ", loss, question));
  std::string answer;
  std::getline(std::cin, answer);
  absl::StripAsciiWhitespace(&answer);
  absl::AsciiStrToLower(&answer);
  if (answer != "y" && answer != "yes") throw std::runtime_error("not confirmed, so nothing was changed");
}

nlohmann::json agreement_to(const nlohmann::json& shown) {
  const std::string text = shown.dump();
  return text.size() <= kLongestAgreedList ? shown : nlohmann::json(fingerprint_of_list(text));
}

}  // namespace pagepool
