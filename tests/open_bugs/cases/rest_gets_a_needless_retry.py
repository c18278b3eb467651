"""An addition fails, and is finished alone. A copy of its batch's rest is then run behind other work.

With --control a new request takes the copy's place.
"""

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.outage import run_across_an_outage

JOB = r"""
int main(int count, char**) {
  Client client({.max_in_flight = 1});
  const Region region = client.create_region("r", 2);
  const auto add = [&](uint64_t page) { return Request::fetch_add(region, page, 0, 1); };
  std::vector batch(2, add(0));
  while (!client.fetch_add(region, 1, 0, 0).ok()) {}
  meet();
  if (client.submit(batch, {}) != 1) return 2;
  client.flush();
  meet();
  while (!client.run_unfinished({&batch[0], 1})) {}
  std::vector backlog{add(1), count == 1 ? batch[1] : add(0)};
  backlog[1].timeout = std::chrono::seconds(10);
  client.run_unfinished(backlog);
  std::printf("%d\n", backlog[1].status == Status::retry);
}
"""

is_held = int(run_across_an_outage(JOB)) == 1
verdict(is_held, f"with no failure left, the rest gave `retry`: {is_held}")
