#include "client/ancestry.h"

#include <utility>

#include "client/session.h"

namespace pagepool {
namespace {

thread_local const Ancestry* imposed_ancestry = nullptr;

}  // namespace

Ancestry::Imposed::Imposed(const Ancestry* ancestry) : outer_(std::exchange(imposed_ancestry, ancestry)) {}

Ancestry::Imposed::~Imposed() { imposed_ancestry = outer_; }

const Ancestry* Ancestry::Imposed::current() { return imposed_ancestry; }

Ancestry Ancestry::of(const Client& client) { return Client::Impl::ancestry_of(client); }

}  // namespace pagepool
