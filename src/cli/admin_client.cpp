#include "cli/admin_client.h"

#include <fmt/format.h>

#include <thread>

#include "base/overloaded.h"
#include "pagepool/pagepool.hpp"
#include "protocol/directory_messages.h"
#include "runtime/caller.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

[[noreturn]] void throw_refusal(const json& reply) {
  const std::string code = reply.value("code", "");
  const std::string why = reply.value("error", "the directory refused");
  if (code == "invalid" || code == "not_found") throw Error(Status::invalid, why);
  if (code == "no_space") throw Error(Status::no_space, why);
  throw std::runtime_error(why);
}

std::string no_leader_among(const std::vector<DirectoryEntry>& directories) {
  std::vector<std::string> tried(directories.size());
  std::ranges::transform(directories, tried.begin(), [](const DirectoryEntry& directory) {
    return fmt::format("{} at {}", directory.name, format_address(directory.address));
  });
  return fmt::format("no directory leads (tried {}): check that they and their etcd members run",
                     fmt::join(tried, ", "));
}

}  // namespace

AdminClient::AdminClient(const Config& config, Bookmark seen, Role role)
    : directories_(config.directories),
      link_timeout_(config.settings.link_timeout),
      endpoint_(loop_, config, role) {
  mailbox_.seen = seen;
  endpoint_.attach(mailbox_);
}

json AdminClient::call(const json& request, Duration patience) {
  const std::string text = request.dump(-1, ' ', false, json::error_handler_t::replace);
  const Instant deadline = clock_now() + patience;
  for (;; std::this_thread::sleep_for(30ms)) {
    std::optional<std::string> busy;
    size_t denials = 0;
    for (size_t tried = 0; tried < directories_.size(); ++tried) {
      if (auto reply = try_one_directory(text)) {
        if (reply->value("ok", false)) return std::move(*reply);
        if (reply->value("code", "") != "busy") throw_refusal(*reply);
        busy = reply->value("error", "the directory is busy");
        break;
      }
      denials += mailbox_.closed == CloseReason::kDenied ? 1 : 0;
    }
    if (denials > directories_.size() / 2) {
      throw Error(Status::denied,
                  "the directory does not accept this command: " + endpoint_.handshakes().denial);
    }
    if (clock_now() < deadline) continue;
    const std::string local_fault = endpoint_.local_fault().describe(clock_now());
    throw Error(Status::unavailable,
                busy.value_or(local_fault.empty() ? no_leader_among(directories_) : local_fault));
  }
}

std::optional<uint32_t> AdminClient::agree_on_level() {
  const LinkId link = endpoint_.dial(directories_.front().address);
  await([this] { return endpoint_.handshakes().agreed_level.has_value(); });
  endpoint_.close(link);
  return endpoint_.handshakes().agreed_level;
}

void AdminClient::await(const std::function<bool()>& is_done) {
  const Instant deadline = clock_now() + link_timeout_;
  Loop::Events events;
  for (Instant due = loop_.settle(); !is_done() && !mailbox_.closed && clock_now() < deadline;
       due = loop_.settle()) {
    loop_.wait(std::min(due, deadline) - clock_now(), events);
    loop_.dispatch(events);
  }
}

// With one call on a link at a time, and the link closed when that goes unanswered, no reply can be a late
// one.
std::optional<json> AdminClient::try_one_directory(const std::string& request) {
  mailbox_.reply.reset();
  mailbox_.closed.reset();
  if (link_ == kNoLink) link_ = endpoint_.dial(directories_[current_].address);
  endpoint_.send(link_, AdminCall{request, mailbox_.seen, own_user()});
  await([this] { return mailbox_.reply.has_value(); });
  if (!mailbox_.reply || mailbox_.closed) {
    endpoint_.close(std::exchange(link_, kNoLink));
    current_ = (current_ + 1) % directories_.size();
  }
  if (mailbox_.disowned) throw std::runtime_error(*mailbox_.disowned + " after this process started");
  if (!mailbox_.reply) return std::nullopt;
  return json::parse(*mailbox_.reply);
}

void AdminClient::Mailbox::on_frame(LinkId /*link*/, const Frame& frame, Instant /*now*/) {
  const Overloaded handle{
      [this](AdminReply& message) {
        reply = std::move(message.json);
        seen = message.at;
      },
      [this](Disowned& message) { disowned = std::move(message.reason); },
  };
  std::ignore = dispatch<AdminReply, Disowned>(frame, handle);
}

void AdminClient::Mailbox::on_close(LinkId /*link*/, CloseReason reason, Instant /*now*/) { closed = reason; }

}  // namespace pagepool
