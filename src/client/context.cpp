#include "client/driver.h"

namespace pagepool {

Context::Context() : impl_(std::make_unique<Impl>()) {}

Context::Context(const Ancestry& ancestry) : Context() { impl_->ancestry = ancestry; }

Context::~Context() {
  const Uncancelled whole;
  if (impl_->guard().forked()) std::ignore = impl_.release();
  impl_.reset();
}

size_t Context::poll(std::chrono::nanoseconds timeout) { return impl_->poll(timeout); }

}  // namespace pagepool
