#include "service/etcd/gateway.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>

namespace pagepool {
namespace {

std::optional<nlohmann::json> parse(const httplib::Result& result, std::string& problem) {
  if (!result) {
    problem = fmt::format("no answer ({})", httplib::to_string(result.error()));
    return std::nullopt;
  }
  auto body = nlohmann::json::parse(result->body, nullptr, false);
  if (result->status == 200 && body.is_structured()) return body;
  problem = body.contains("error") ? body["error"].dump() : fmt::format("HTTP status {}", result->status);
  if (result->status == 405) problem = "waiting to start";  // Its guard has the port.
  return std::nullopt;
}

}  // namespace

EtcdGateway::EtcdGateway(const Address& address, const EtcdCertificate& certificate, Duration timeout)
    : client_(std::make_shared<httplib::SSLClient>(address.host, address.port)) {
  // The library's own check would trust the system's authorities too. OpenSSL checks against ours alone.
  client_->enable_server_certificate_verification(false);
  certificate.require_on(*client_->ssl_context());
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(timeout);
  client_->set_read_timeout(timeout);
  client_->set_write_timeout(timeout);
}

std::optional<nlohmann::json> EtcdGateway::post(const std::string& path, const nlohmann::json& body) {
  return parse(client_->Post(path, body.dump(), "application/json"), problem_);
}

std::optional<nlohmann::json> EtcdGateway::get(const std::string& path) {
  return parse(client_->Get(path), problem_);
}

bool EtcdGateway::has_quorum() { return post("/v3/kv/range", {{"key", to_base64("quorum")}}).has_value(); }

std::string to_base64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::string from_base64(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw std::runtime_error("etcd sent bad base64");
  return bytes;
}

}  // namespace pagepool
