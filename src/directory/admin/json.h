#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace pagepool::directory {

using Json = nlohmann::json;

/// Bytes that are not UTF-8, which a name may have, come out as replacement characters.
[[nodiscard]] inline std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Ends a command before it has changed anything. docs/reference/admin.md lists the codes.
class Rejection : public std::runtime_error {
 public:
  Rejection(const char* code, const std::string& error, uint64_t missing_bytes = 0)
      : std::runtime_error(error), code_(code), missing_bytes_(missing_bytes) {}

  [[nodiscard]] Json reply() const;

 private:
  const char* code_;
  uint64_t missing_bytes_;
};

/// The fields of a command. Each getter throws a Rejection for a value of the wrong type. Null counts as
/// absent.
class Fields {
 public:
  explicit Fields(const std::string& text);

  /// Rejects any field but these and "command".
  void allow(std::initializer_list<std::string_view> names) const;
  [[nodiscard]] bool has(const char* name) const {
    return object_.contains(name) && !object_[name].is_null();
  }
  [[nodiscard]] bool has_text(const char* name) const { return has(name) && object_[name].is_string(); }
  [[nodiscard]] bool has_number(const char* name) const { return has(name) && object_[name].is_number(); }
  [[nodiscard]] std::string text(const char* name) const;
  /// One string or more.
  [[nodiscard]] std::vector<std::string> texts(const char* name) const;
  [[nodiscard]] uint64_t number(const char* name) const;
  [[nodiscard]] uint64_t number_or(const char* name, uint64_t otherwise) const {
    return has(name) ? number(name) : otherwise;
  }
  /// An object whose values are numbers. Empty if it is absent.
  [[nodiscard]] std::map<std::string, uint64_t> numbers(const char* name) const;
  [[nodiscard]] bool flag_or(const char* name, bool otherwise) const;

 private:
  Json object_;
};

}  // namespace pagepool::directory
