#include "output_file.h"

#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <system_error>

namespace pagepool::assembler {
namespace {

void require_written(bool is_written, const std::string& path) {
  if (!is_written) throw std::system_error(errno, std::generic_category(), "cannot write " + path);
}

}  // namespace

void OutputFile::check(const std::string& path) {
  for (const char* suffix : {".bz2", ".xz", ".zst"}) {
    if (path.ends_with(suffix)) throw std::runtime_error(path + ": only .gz is written compressed");
  }
  // To open and close a named pipe would tell its reader that nothing is coming.
  std::error_code missing;
  require_written(std::filesystem::is_fifo(path, missing) ? access(path.c_str(), W_OK) == 0
                                                          : std::ofstream(path, std::ios::app).good(),
                  path);
}

// The mode T makes zlib write plain text.
OutputFile::OutputFile(const std::string& path) : path_(path) {
  const char* mode = path.ends_with(".gz") ? "we" : "weT";
  file_.reset(path == "-" ? gzdopen(dup(STDOUT_FILENO), mode) : gzopen(path.c_str(), mode));
  require_written(file_ != nullptr, path_);
}

void OutputFile::write(std::string_view text) {
  require_written(gzfwrite(text.data(), 1, text.size(), file_.get()) == text.size(), path_);
}

void OutputFile::close() { require_written(gzclose(file_.release()) == Z_OK, path_); }

}  // namespace pagepool::assembler
