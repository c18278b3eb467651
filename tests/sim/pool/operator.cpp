#include "pool/operator.h"

#include "base/check.h"
#include "world/describe.h"

namespace pagepool::sim {

Operator::Operator(Wire& wire, Computer& computer, std::vector<Address> directories)
    : Actor(wire, computer, Job::kOperator, computer.name), directories_(std::move(directories)) {
  run(*this);
}

void Operator::call(const Json& command, Reply reply) {
  if (command.at("command") == "declare_dead") has_declared_dead_ = true;
  post([this, call = Call{command.dump(), std::move(reply)}] { calls_.push_back(call); });
}

void Operator::cancel_stop() {
  call({{"command", "stop"}, {"cancel", true}, {"dry_run", true}}, [this](const Json& plan) {
    if (plan.at("ok") != true) return;
    for (const Json& pages : plan.at("lost")) pages_given_up_ += pages.get<uint64_t>();
    Json order{{"command", "stop"}, {"cancel", true}, {"lost", plan.at("lost")}};
    if (!plan.at("servers").empty()) order["servers"] = plan.at("servers");
    call(order);
  });
}

Json Operator::ask(const Json& command) {
  Json answer;
  call(command, [&](const Json& reply) { answer = reply; });
  POOL_CHECK(world().run_until([&] { return !answer.is_null(); }, 60s, 2ms), "no directory answers {}",
             command.dump());
  return answer;
}

void Operator::on_accept(LinkId link, Role /*role*/, Instant /*now*/) { close(link); }

void Operator::on_frame(LinkId /*link*/, const Frame& frame, Instant now) {
  if_holds<AdminReply>(frame, [&](const AdminReply& reply) {
    POOL_CHECK(asked_, "a directory replies unasked: {}", reply.json);
    const Call call = std::move(calls_.front());
    calls_.pop_front();
    asked_ = false;
    retry_ = now;
    if (call.reply) call.reply(Json::parse(reply.json));
  });
}

void Operator::on_close(LinkId /*link*/, CloseReason /*reason*/, Instant now) {
  link_ = kNoLink;
  asked_ = false;
  retry_ = now + 30ms;
}

Instant Operator::on_turn(Instant now) {
  if (calls_.empty()) return kNever;
  if (now < retry_) return retry_;
  if (asked_) close(std::exchange(link_, kNoLink));
  if (link_ == kNoLink) link_ = dial(directories_[dials_++ % directories_.size()]);
  send(link_, AdminCall{calls_.front().json});
  asked_ = true;
  retry_ = now + 700ms;
  return retry_;
}

}  // namespace pagepool::sim
