#pragma once

#include <gmock/gmock.h>

#include <random>

#include "cli/command.h"
#include "runtime/system.h"
#include "tests/support/local_pool.h"

namespace pagepool {

inline testing::AssertionResult fails_with(const Finished& result, Exit code, std::string_view cause) {
  if (result.code == raw(code) && result.err.find(cause) != std::string::npos)
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "exit code " << result.code << ": " << result.err;
}

inline std::string random_text(size_t size) {
  std::mt19937 random(size);
  std::string text(size, '\0');
  for (char& letter : text) letter = static_cast<char>(random());
  return text;
}

}  // namespace pagepool
