#include "input_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace pagepool::assembler {
namespace {

using namespace std::string_view_literals;

constexpr size_t kBlockSize = size_t{1} << 16U;
constexpr int kGzipOnly = MAX_WBITS + 16;
constexpr std::string_view kGzipMagic = "\x1F\x8B";
/// What tapes, archives and shell scripts leave between members and after the last.
constexpr std::string_view kPadding = "\0\n\r\t "sv;
/// bgzip's members have this extra field in their headers.
constexpr std::string_view kBgzipField = "\6\0BC\2\0"sv;
constexpr size_t kExtraFieldAt = 10;
/// How files begin that are packed in other ways.
constexpr std::array kOtherFormats{std::pair("BZh"sv, "bzip2"), std::pair("\xFD\x37zXZ"sv, "xz"),
                                   std::pair("\x28\xB5\x2F\xFD"sv, "zstd"), std::pair("PK\3\4"sv, "zip")};
constexpr std::string_view kTruncated = "the gzip file is truncated";

}  // namespace

InputFile::InputFile(const std::string& path)
    : path_(path), file_(std::fopen(path.c_str(), "rbe"), &std::fclose), unpacked_(kBlockSize, '\0') {
  if (!file_) throw std::system_error(errno, std::generic_category(), "cannot open " + path);
  gzipped_ = fill(kGzipMagic.size()) && unread_.starts_with(kGzipMagic);
  for (const auto& [magic, format] : kOtherFormats) {
    if (unread_.starts_with(magic))
      fail(fmt::format("it is packed with {}; unpack it, or pack it with gzip", format));
  }
  if (inflateInit2(&stream_, kGzipOnly) != Z_OK) throw std::bad_alloc();
}

std::string_view InputFile::read() {
  if (!gzipped_) return fill(1) ? std::exchange(unread_, {}) : std::string_view();
  while (in_member_ || start_member()) {
    if (const std::string_view bytes = unpack(); !bytes.empty()) return bytes;
  }
  return {};
}

void InputFile::fail(std::string_view problem) const {
  throw std::runtime_error(fmt::format("{}: {}", path_, problem));
}

bool InputFile::fill(size_t wanted) {
  if (const size_t kept = unread_.size(); kept < wanted) {
    raw_.erase(0, raw_.size() - kept);
    raw_.resize(kBlockSize);
    const size_t added = std::fread(&raw_[kept], 1, kBlockSize - kept, file_.get());
    if (std::ferror(file_.get()) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot read " + path_);
    }
    bytes_read_ += added;
    raw_.resize(kept + added);
    unread_ = raw_;
  }
  return !unread_.empty();
}

bool InputFile::start_member() {
  while (fill(1) && kPadding.find(unread_.front()) != std::string_view::npos) unread_.remove_prefix(1);
  if (!fill(kExtraFieldAt + kBgzipField.size())) {
    // bgzip writes whole members and ends with an empty one, so only that tells that it finished.
    if (by_bgzip_ && stream_.total_out != 0) fail(kTruncated);
    return false;
  }
  if (!kGzipMagic.starts_with(unread_.substr(0, kGzipMagic.size()))) {
    fail(fmt::format("its first {} bytes are gzip and the rest is not; give the parts as separate files",
                     bytes_read_ - unread_.size()));
  }
  by_bgzip_ = unread_.substr(std::min(kExtraFieldAt, unread_.size())).starts_with(kBgzipField);
  inflateReset(&stream_);
  in_member_ = true;
  return true;
}

std::string_view InputFile::unpack() {
  // A member ends with a checksum, which is read after its last bytes have been given out.
  if (!fill(1)) fail(kTruncated);
  stream_.next_in = reinterpret_cast<Bytef*>(&raw_[raw_.size() - unread_.size()]);
  stream_.avail_in = static_cast<uInt>(unread_.size());
  stream_.next_out = reinterpret_cast<Bytef*>(unpacked_.data());
  stream_.avail_out = kBlockSize;
  const int code = inflate(&stream_, Z_NO_FLUSH);
  if (code != Z_OK && code != Z_STREAM_END) {
    fail(fmt::format("the gzip file is damaged: {}", stream_.msg != nullptr ? stream_.msg : zError(code)));
  }
  in_member_ = code == Z_OK;
  unread_.remove_prefix(unread_.size() - stream_.avail_in);
  return {unpacked_.data(), kBlockSize - stream_.avail_out};
}

}  // namespace pagepool::assembler
