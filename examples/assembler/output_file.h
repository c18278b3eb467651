#pragma once

#include <zlib.h>

#include <memory>
#include <string>
#include <string_view>

namespace pagepool::assembler {

/// A file of results, which is gzipped if its name ends in .gz. The path "-" is standard output.
class OutputFile {
 public:
  /// Throws now if the file could not be written later. It changes none that exists.
  static void check(const std::string& path);

  explicit OutputFile(const std::string& path);

  void write(std::string_view text);
  /// Throws unless all has been written.
  void close();

 private:
  std::string path_;
  std::unique_ptr<gzFile_s, int (*)(gzFile)> file_{nullptr, gzclose};
};

}  // namespace pagepool::assembler
