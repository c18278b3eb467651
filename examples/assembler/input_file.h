#pragma once

#include <zlib.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

namespace pagepool::assembler {

/// The contents of a plain or gzipped file. A gzip file may be several, called members, joined end to end.
/// zlib's gzread() will not do: at anything that is not another member it stops as if the file had ended.
class InputFile {
 public:
  explicit InputFile(const std::string& path);
  ~InputFile() { inflateEnd(&stream_); }
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;

  /// The next bytes, which are valid until the next call, or none at the end. Throws if the file is damaged.
  std::string_view read();
  /// Throws an error that names the file.
  [[noreturn]] void fail(std::string_view problem) const;

 private:
  /// Makes `unread_` hold at least `wanted` bytes, or all that are left. False if it is empty.
  bool fill(size_t wanted);
  bool start_member();
  std::string_view unpack();

  std::string path_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  std::string raw_;
  std::string_view unread_;  ///< The end of `raw_`.
  uint64_t bytes_read_ = 0;
  std::string unpacked_;
  z_stream stream_{};
  bool gzipped_ = false;
  bool in_member_ = false;
  bool by_bgzip_ = false;  ///< Of the latest member.
};

}  // namespace pagepool::assembler
