#include "directory/term/client_news.h"

#include <algorithm>
#include <set>
#include <utility>

namespace pagepool::directory {

void ClientNews::on_retired(ClientId client) {
  open_.retired.push_back(client);
  std::erase(open_.timed_out, client);
}

void ClientNews::on_timed_out(ClientId client) {
  open_.retired.push_back(client);
  open_.timed_out.push_back(client);
}

void ClientNews::close(uint64_t index, ClientId newest, Instant now) {
  if (open_.enrolled.empty() && open_.retired.empty()) return;
  open_.index = index;
  open_.closed = now;
  open_.newest = newest;
  batches_.push_back(std::exchange(open_, {}));
}

void ClientNews::add_to(View& view, uint64_t index) const {
  std::set<ClientId> timed_out;
  for (auto batch = std::ranges::upper_bound(batches_, index, {}, &Batch::index); batch != batches_.end();
       ++batch) {
    view.enrolled.insert(view.enrolled.end(), batch->enrolled.begin(), batch->enrolled.end());
    view.retired.insert(view.retired.end(), batch->retired.begin(), batch->retired.end());
    for (const ClientId client : batch->retired) timed_out.erase(client);
    timed_out.insert(batch->timed_out.begin(), batch->timed_out.end());
  }
  view.timed_out.assign(timed_out.begin(), timed_out.end());
}

const ClientNews::Batch* ClientNews::closed_by(Instant time) const {
  const auto later = std::ranges::upper_bound(batches_, time, {}, &Batch::closed);
  return later == batches_.begin() ? nullptr : &*std::prev(later);
}

void ClientNews::forget_through(uint64_t index) {
  while (!batches_.empty() && batches_.front().index <= index) batches_.pop_front();
}

}  // namespace pagepool::directory
