#include "pool/tape.h"

#include "base/check.h"

namespace pagepool::sim {

void Tape::end() {
  ended_ = actor_.clock();
  links_at_end_ = links_;
  bytes_at_end_ = network_.value().bytes_sent();
}

void Tape::go_back(const std::function<void()>& remake, bool links_survive, bool clock_goes_back) {
  is_muted_ = true;
  remake();
  for (const auto& step : std::exchange(steps_, {})) step();
  is_muted_ = false;
  POOL_CHECK(answers_.empty() && network_.value().bytes_sent() == bytes_at_end_,
             "{} does not repeat its past", actor_.name());
  if (clock_goes_back) clock_behind_ = actor_.clock() - ended_.value();

  absl::btree_set<LinkId> broken = links_at_end_;
  for (const LinkId link : std::exchange(links_, links_at_end_)) {
    if (!links_survive || broken.erase(link) == 0) actor_.close(link);
  }
  // The machine finds out about each when it is reset, or not for a long time.
  World& world = actor_.world();
  for (const LinkId link : broken) {
    world.after(world.random().spread(50us, 5s), [this, link] {
      actor_.post([this, link] {
        if (links_.contains(link)) on_close(link, CloseReason::kBroken, actor_.clock());
      });
    });
  }
}

void Tape::call(std::function<void()> step) {
  step();
  if (!ended_) steps_.push_back(std::move(step));
}

void Tape::call(std::function<void(Instant now)> step, Instant now) {
  call([this, step = std::move(step), now] { step(now - clock_behind_); });
}

uint64_t Tape::ask(const std::function<uint64_t()>& question) {
  if (!is_muted_) return ended_ ? question() : answers_.emplace_back(question());
  POOL_CHECK(!answers_.empty(), "{} does not repeat its past", actor_.name());
  const uint64_t answer = answers_.front();
  answers_.pop_front();
  return answer;
}

void Tape::on_accept(LinkId link, Role role, Instant now) {
  links_.insert(link);
  call([this, link, role, now] { machine_->on_accept(link, role, now - clock_behind_); });
}

void Tape::on_frame(LinkId link, const Frame& frame, Instant now) {
  call([this, link, copy = frame, now, fields = std::vector(frame.fields.begin(), frame.fields.end()),
        payload = std::vector(frame.payload.begin(), frame.payload.end())]() mutable {
    copy.fields = fields;
    copy.payload = payload;
    machine_->on_frame(link, copy, now - clock_behind_);
  });
}

void Tape::on_close(LinkId link, CloseReason reason, Instant now) {
  links_.erase(link);
  call([this, link, reason, now] { machine_->on_close(link, reason, now - clock_behind_); });
}

Instant Tape::on_turn(Instant now) {
  call([this, now] { next_turn_ = machine_->on_turn(now - clock_behind_); });
  return next_turn_ == kNever ? kNever : next_turn_ + clock_behind_;
}

LinkId Tape::TapedNetwork::dial(const Address& address) {
  return LinkId{tape_.ask([&] { return raw(*tape_.links_.insert(tape_.actor_.dial(address)).first); })};
}

void Tape::TapedNetwork::close(LinkId link) {
  if (tape_.is_muted_) return;
  tape_.links_.erase(link);
  tape_.actor_.close(link);
}

size_t Tape::TapedNetwork::backlog(LinkId link) const {
  return tape_.ask([&] { return tape_.actor_.backlog(link); });
}

// The system's generator goes back with the image.
uint64_t Tape::TapedNetwork::draw_secret() { return ++secrets_; }

void Tape::TapedNetwork::note(std::string_view event) {
  if (!tape_.is_muted_) tape_.actor_.note(event);
}

void Tape::TapedNetwork::log(std::string_view line) {
  if (!tape_.is_muted_) tape_.actor_.log(line);
}

MutableBytes Tape::TapedNetwork::append(LinkId link, size_t size) {
  if (!tape_.is_muted_) return tape_.actor_.append(link, size);
  unsent_.resize(size);
  return unsent_;
}

}  // namespace pagepool::sim
