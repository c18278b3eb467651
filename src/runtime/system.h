// Thin wrappers for what the runtime needs of Linux.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace pagepool {

/// CLOCK_BOOTTIME.
[[nodiscard]] Instant clock_now();

void fill_random(MutableBytes bytes);

/// A value drawn from the system's secure source.
template <typename T>
[[nodiscard]] T random_value() {
  T value{};
  fill_random(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

[[nodiscard]] std::string host_name();

/// Throws Error(invalid) that says "`what`: " and errno's text.
[[noreturn]] void throw_errno(std::string_view what);

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// Each of these throws Error(invalid) that names the file.

/// Opens with O_CLOEXEC. A new file is for its owner alone unless `mode` says otherwise.
[[nodiscard]] Descriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = 0600);
/// Reads until `room` is full or the file ends, and returns the number of bytes read.
[[nodiscard]] size_t read_fully(const Descriptor& file, MutableBytes room, const std::filesystem::path& path);
void write_fully(const Descriptor& file, Bytes bytes, const std::filesystem::path& path);
/// The whole of a file of at most 1 MiB.
[[nodiscard]] std::string read_text(const std::filesystem::path& path);
/// Writes a file for its owner alone. Readers see the old text or all of the new.
void write_text(const std::filesystem::path& path, std::string_view text);

}  // namespace pagepool
