#include "directory/admin/json.h"

#include <fmt/core.h>

namespace pagepool::directory {
namespace {

constexpr size_t kLongestCall = 4096;

bool is_text(const Json& item) { return item.is_string() && !item.get_ref<const std::string&>().empty(); }

Rejection must_be(const char* name, const char* kind) {
  return {"invalid", fmt::format("\"{}\" must be {}", name, kind)};
}

}  // namespace

Json Rejection::reply() const {
  Json reply{{"ok", false}, {"code", code_}, {"error", what()}};
  if (missing_bytes_ > 0) reply["missing_bytes"] = missing_bytes_;
  return reply;
}

Fields::Fields(const std::string& text) {
  if (text.size() <= kLongestCall) object_ = Json::parse(text, nullptr, false);
  if (!object_.is_object()) {
    throw Rejection("invalid", fmt::format("a call must be a JSON object of at most {} bytes", kLongestCall));
  }
}

void Fields::allow(std::initializer_list<std::string_view> names) const {
  for (const auto& field : object_.items()) {
    if (field.key() != "command" && std::ranges::find(names, field.key()) == names.end()) {
      throw Rejection("invalid", fmt::format("{} has no field \"{}\"", text("command"), field.key()));
    }
  }
}

std::string Fields::text(const char* name) const {
  if (!has(name) || !is_text(object_[name])) throw must_be(name, "a string that is not empty");
  return object_[name];
}

std::vector<std::string> Fields::texts(const char* name) const {
  if (!has(name) || !object_[name].is_array() || object_[name].empty() ||
      !std::all_of(object_[name].begin(), object_[name].end(), is_text))
    throw must_be(name, "a list of strings that are not empty");
  return object_[name];
}

uint64_t Fields::number(const char* name) const {
  if (!has(name) || !object_[name].is_number_unsigned()) throw must_be(name, "a whole number, 0 or more");
  return object_[name];
}

std::map<std::string, uint64_t> Fields::numbers(const char* name) const {
  if (!has(name)) return {};
  const auto is_number = [](const Json& item) { return item.is_number_unsigned(); };
  if (!object_[name].is_object() || !std::all_of(object_[name].begin(), object_[name].end(), is_number))
    throw must_be(name, "an object of whole numbers");
  return object_[name];
}

bool Fields::flag_or(const char* name, bool otherwise) const {
  if (!has(name)) return otherwise;
  if (!object_[name].is_boolean()) throw must_be(name, "true or false");
  return object_[name];
}

}  // namespace pagepool::directory
