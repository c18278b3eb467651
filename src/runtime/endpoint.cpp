#include "runtime/endpoint.h"

#include <fmt/core.h>

#include "pagepool/pagepool.hpp"
#include "runtime/loop_parts.h"

namespace pagepool {
namespace {

void require_key(const Credentials& credentials, Role role) {
  if (credentials.key(role)) return;
  throw Error(Status::denied,
              fmt::format("this needs the {} key, and the pool's file does not have it", name_of(role)));
}

}  // namespace

Endpoint::Endpoint(Loop& loop, const Config& config, Role role, Log log)
    : Network(config.credentials.pool),
      loop_(loop),
      links_(loop.parts_->links),
      schedule_(loop.parts_->schedule),
      credentials_(config.credentials),
      role_(role),
      handshake_timeout_(config.settings.handshake_timeout),
      log_(std::move(log)) {
  require_key(credentials_, role);
  // A standby is first dialled when the leader has failed, and the name server may have failed with it.
  for (const DirectoryEntry& directory : config.directories) links_.look_up_ahead(directory.address);
  seat_ = schedule_.add_seat();
}

void Endpoint::close_all() { links_.close_all(*this); }

Endpoint::~Endpoint() {
  close_all();
  schedule_.remove_seat(seat_);
}

uint16_t Endpoint::listen(const Address& address, size_t ports) {
  for (const Role role : kRoles) require_key(credentials_, is_local(address) ? Role::kClient : role);
  return links_.listen(*this, address, ports);
}

void Endpoint::take_local(Descriptor socket, size_t takers) {
  links_.take_local(*this, std::move(socket), takers);
}

void Endpoint::attach(Machine& machine) {
  machine_ = &machine;
  schedule_.attach(seat_, machine);
}

void Endpoint::touch() { schedule_.touch(seat_); }

void Endpoint::set_credentials(const Credentials& credentials) {
  credentials_ = credentials;
  prints_ = {};
  links_.break_withdrawn(*this);
}

LinkId Endpoint::dial(const Address& address) { return links_.dial(*this, address, Pacer::kSystem); }

LinkId Endpoint::dial_paced(const Address& address) { return links_.dial(*this, address, Pacer::kCaller); }

void Endpoint::close(LinkId link) { links_.close(*this, link); }

size_t Endpoint::backlog(LinkId link) const { return links_.backlog(*this, link); }

void Endpoint::mark_bulk(LinkId link) { links_.mark_bulk(*this, link); }

Leeway Endpoint::leeway() const { return schedule_.leeway(); }

MutableBytes Endpoint::append(LinkId link, size_t size) { return links_.append(*this, link, size); }

uint64_t Endpoint::draw_secret() { return random_value<uint64_t>(); }

std::vector<uint64_t> Endpoint::key_prints(Role role) const {
  std::vector<uint64_t>& prints = prints_.at(raw(role));
  if (!prints.empty()) return prints;
  for (const Key& key : credentials_.all_keys(role)) prints.push_back(fingerprint(key));
  return prints;
}

void Endpoint::log(std::string_view line) {
  if (log_) log_(line);
}

}  // namespace pagepool
