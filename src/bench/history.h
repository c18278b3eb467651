// Records calls and returns for a linearizability checker. docs/internals/benchmarks.md has the format.
#pragma once

#include <atomic>
#include <cstdint>
#include <fstream>
#include <mutex>
#include <string>

#include "bench/access.h"

namespace pagepool::bench {

/// Any thread may call it. Calls throw if the file cannot be written.
class History {
 public:
  History(const std::string& path, uint32_t writer);

  /// Gives the call its id. A write is in the file on return, since it may land though this process is
  /// killed.
  void record_call(Access& access, uint64_t client);
  void record_return(const Access& access, uint64_t client, Time returned);
  void flush() { append("", true); }

 private:
  void append(std::string_view line, bool at_once);

  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
  std::atomic<uint64_t> calls_ = 0;
};

}  // namespace pagepool::bench
