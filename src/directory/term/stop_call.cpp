#include "directory/term/stop_call.h"

namespace pagepool::directory {

bool StopCall::is_late(ServerId server, const Join& join, Arrival arrival) const {
  const auto found = callers_.find(server);
  return found != callers_.end() && found->second.process != join.process && arrival < found->second.latest;
}

bool StopCall::hear(ServerId server, const Join& join, bool has_copies, LinkId link, Arrival arrival,
                    Arrival now) {
  Caller& caller = callers_[server];
  if (caller.process != join.process) {
    caller = {join.process, join.profile.shards};
    begin(now);  // Those who have answered may have lost their power before this process began.
  }
  caller.latest = std::max(caller.latest, arrival);
  Word& word = caller.words[join.profile.shard_index];
  const bool had_answered = word.arrival > began_;
  if (arrival > word.arrival) word = {link, arrival, has_copies};
  return !had_answered;
}

uint64_t StopCall::process_of(ServerId server) const {
  const auto found = callers_.find(server);
  return found != callers_.end() ? found->second.process : 0;
}

bool StopCall::is_answered_by(ServerId server) const {
  const auto found = callers_.find(server);
  const auto answers = [&](const auto& listed) { return listed.second.arrival > began_; };
  return found != callers_.end() &&
         std::cmp_equal(std::ranges::count_if(found->second.words, answers), found->second.shards);
}

bool StopCall::is_held_by(ServerId server) const {
  const auto found = callers_.find(server);
  return found != callers_.end() && found->second.latest > commanded_;
}

bool StopCall::is_empty(ServerId server, uint32_t shard_index) const {
  const auto found = callers_.find(server);
  if (found == callers_.end()) return false;
  const auto word = found->second.words.find(shard_index);
  return word != found->second.words.end() && !word->second.has_copies;
}

std::vector<LinkId> StopCall::take_old_links() {
  std::vector<LinkId> old;
  for (auto& [server, caller] : callers_) {
    for (auto& [index, word] : caller.words) {
      if (word.link != kNoLink && word.arrival <= began_) old.push_back(std::exchange(word.link, kNoLink));
    }
  }
  return old;
}

}  // namespace pagepool::directory
