#include "cli/agent/running_agent.h"

#include <sys/resource.h>

namespace pagepool {

RunningAgent::RunningAgent(const Config& config, const Address& address, Size size, const Endpoint::Log& log,
                           const AgentState& saved)
    : shares_(size.threads, has_ended) {
  // A guest may get another thread than last time, so each starts with the layouts of all.
  std::vector<RegionReply> regions;
  for (const agent::SavedState& state : saved.threads)
    regions.insert(regions.end(), state.regions.begin(), state.regions.end());
  // An added thread has no id until a directory gives it one, which may be never.
  for (size_t index = 0; saved.threads.size() < size.threads && index < saved.threads.size(); ++index) {
    for (const agent::GuestProcess& guest : saved.threads[index].guests) shares_.assign(guest.process, index);
  }
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  for (size_t index = 0; index < size.threads; ++index) {
    std::optional<agent::SavedState> own;
    if (index < saved.threads.size()) own.emplace(saved.threads[index]).regions = regions;
    threads_.emplace_back(config, index, address, log, own ? &*own : nullptr);
    threads_.back().agent().limit_descriptors(descriptors.rlim_cur / (size.threads * size.agents));
    for (const agent::SavedState& other : saved.threads)
      threads_.back().agent().keep_up_with(other.enrolled.at);
  }
  if (size.cache_bytes >= PageCacheLayout::kLeastBytes) share_cache(size.cache_bytes);
  Endpoint& first = threads_.front().endpoint();
  first.listen(address);
  first.pass_callers_to([this, takers = size.threads * size.agents](Descriptor socket, uint32_t process) {
    threads_[shares_.thread_of(process, clock_now())].take(std::move(socket), takers);
  });
}

void RunningAgent::share_cache(size_t bytes) {
  const MappedMemory& memory = memory_.emplace(bytes).memory();
  cache_.emplace(PageCacheWriter(memory.bytes(), [&memory](MutableBytes part) { memory.release(part); }));
  for (AgentThread& thread : threads_) {
    thread.agent().fill(*cache_);
    thread.endpoint().lend(memory_->file());
  }
}

void RunningAgent::start(Duration polling) {
  for (AgentThread& thread : threads_) thread.start(polling);
}

RunningAgent::Condition RunningAgent::condition() {
  Condition all;
  std::vector<Agent::Stats> each;
  for (AgentThread& thread : threads_) {
    const Agent::Stats& stats =
        each.emplace_back(thread.ask([](const Agent& agent) { return agent.stats(); }));
    if (stats.in_touch) all.ids.push_back(stats.id);
    all.runs += stats.runs;
    all.revision += stats.revision;
  }
  share_positions(each);
  all.end = Agent::end_of_all(each);
  return all;
}

void RunningAgent::share_positions(std::span<const Agent::Stats> each) {
  for (size_t index = 0; index < each.size(); ++index) {
    for (const Agent::Stats& other : each) {
      if (other.seen.position.index > each[index].seen.position.index)
        threads_[index].tell([seen = other.seen](Agent& agent) { agent.keep_up_with(seen); });
    }
  }
}

AgentState RunningAgent::state() {
  AgentState all;
  for (AgentThread& thread : threads_) {
    if (auto state = Agent::gather_state([&](const auto& look) { thread.ask(look); }))
      all.threads.push_back(std::move(*state));
  }
  return all;
}

void RunningAgent::on_saved(const AgentState& state) {
  for (const agent::SavedState& saved : state.threads) {
    for (AgentThread& thread : threads_) {
      thread.tell([nonce = saved.nonce, index = saved.members.position.index](Agent& agent) {
        if (agent.nonce() == nonce) agent.on_saved(index);
      });
    }
  }
}

AgentState RunningAgent::stop() {
  AgentState all;
  bool needed = false;
  for (AgentThread& thread : threads_) thread.stop();
  for (AgentThread& thread : threads_) {
    const Agent::Stats stats = thread.agent().stats();
    needed = needed || (stats.is_disowned ? stats.can_relay : stats.guests > 0 || !stats.in_touch);
    std::optional<agent::SavedState> state = thread.agent().state();
    if (!state) continue;
    // A guest whose lease has lapsed has no link, and may need the next agent to save its data.
    if (!stats.is_disowned && !std::ranges::all_of(state->guests, has_ended, &agent::GuestProcess::process))
      needed = true;
    all.threads.push_back(std::move(*state));
  }
  return needed ? all : AgentState{};
}

void RunningAgent::leave() {
  for (AgentThread& thread : threads_) thread.agent().leave(clock_now());
}

HttpPages RunningAgent::pages() {
  const auto metrics = [this] {
    Metrics all;
    for (size_t index = 0; index < threads_.size(); ++index)
      all.merge(threads_[index].metrics({{"thread", std::to_string(index)}}));
    all.add("agent_cache_bytes", "Pages of sealed regions in its cache.",
            cache_ ? cache_->pages() * kPageSize : 0);
    return all.page();
  };
  // Guests go on without the directory, so its absence is no reason to restart an agent.
  const auto health = [this] {
    return std::ranges::all_of(threads_, &AgentThread::has_lease)
               ? HttpReply{.body = "serving\n"}
               : HttpReply{.status = 503, .body = "no server has given it a lease\n"};
  };
  return {{"/metrics", metrics}, {"/health", health}};
}

}  // namespace pagepool
