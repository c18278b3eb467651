"""`submit` takes 16 of 17 writes to a word, which fail. All are copied, and their array is used for reads.

With --control the reads have an array of their own.
"""

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.outage import run_across_an_outage

JOB = r"""
int main(int count, char**) {
  Client client({.max_in_flight = 16});
  const Region region = client.create_region("r", 32);
  uint64_t values[17], others[17], word = 0;
  const auto bytes = [](uint64_t& value) { return std::as_writable_bytes(std::span(&value, 1)); };
  std::vector<Request> batch, spare;
  for (int n = 0; n < 17; ++n) batch.push_back(Request::write_range(region, 0, 0, bytes(values[n] = n + 1)));
  Request look = Request::read_range(region, 0, 0, bytes(word));
  while (!client.run_anew({&look, 1})) {}
  meet();
  if (client.submit(batch, {}) != 16) return 2;
  client.flush();
  meet();
  std::vector<Request> copy = batch, &reads = count > 1 ? spare : batch;
  reads.clear();
  for (int n = 0; n < 17; ++n) reads.push_back(Request::read_range(region, 1 + n, 0, bytes(others[n])));
  while (!client.run_anew(reads)) {}
  if (client.submit(std::span(copy).subspan(16), {}) != 1) return 2;
  client.flush();
  while (!client.run_unfinished(copy)) {}
  while (!client.run_anew({&look, 1})) {}
  std::printf("%lu\n", word);
}
"""

word = int(run_across_an_outage(JOB))
verdict(word != 17, f"writes of 1 to 17 succeeded, and the word holds {word}")
