"""A batch writes 1, 2 and 3. The first two fail, and `submit` has no room for the third.

The first and third are then run together, and the second after them. With --control all are run together.
"""

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.outage import run_across_an_outage

JOB = r"""
int main(int count, char**) {
  Client client({.max_in_flight = 2});
  const Region region = client.create_region("r", 1);
  uint64_t values[] = {1, 2, 3}, word = 0;
  std::vector<Request> batch;
  for (auto& n : values) batch.push_back(Request::write_range(region, 0, 0, std::as_bytes(std::span(&n, 1))));
  Request look = Request::read_range(region, 0, 0, std::as_writable_bytes(std::span(&word, 1)));
  while (!client.run_anew({&look, 1})) {}
  meet();
  if (client.submit(batch, {}) != 2) return 2;
  client.flush();
  meet();
  while (!client.run_anew({&look, 1})) {}
  if (count == 1) std::swap(batch[1], batch[2]), client.run_unfinished(std::span(batch).first(2));
  if (!client.run_unfinished(batch)) return 2;
  while (!client.run_anew({&look, 1})) {}
  std::printf("%lu\n", word);
}
"""

word = int(run_across_an_outage(JOB))
verdict(word != 3, f"all three writes succeeded, and the word holds {word}")
