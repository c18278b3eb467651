"""A batch writes 1 and then 2 while its page is away, and 65,536 later additions fail and are given up.

Each write is then rerun alone, the last first. With --control there are 60,000 additions.
"""

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.outage import run_across_an_outage

JOB = r"""
int main(int count, char**) {
  Client client;
  const Region region = client.create_region("r", 2);
  uint64_t values[] = {1, 2}, word = 0;
  std::vector<Request> batch, later(count == 1 ? 65'536 : 60'000, Request::fetch_add(region, 1, 0, 1));
  for (auto& n : values) batch.push_back(Request::write_range(region, 0, 0, std::as_bytes(std::span(&n, 1))));
  Request look = Request::read_range(region, 0, 0, std::as_writable_bytes(std::span(&word, 1)));
  while (!client.run_anew({&look, 1})) {}
  meet();
  client.run(batch);
  client.run(later);
  meet();
  while (!client.run_unfinished({&batch[1], 1})) {}
  while (!client.run_unfinished({&batch[0], 1}) && batch[0].status != Status::ambiguous) {}
  while (!client.run_anew({&look, 1})) {}
  std::printf("%lu\n", word);
}
"""

word = int(run_across_an_outage(JOB))
verdict(word != 2, f"the write of 2 succeeded, and the word holds {word}")
