"""A batch's two writes to a page are lost, and only the first is rerun. --control has no second."""

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.outage import run_across_an_outage

JOB = r"""
int main(int count, char**) {
  Client client;
  const Region region = client.create_region("r", 1);
  uint64_t word = 0;
  std::byte pages[2][kPageSize] = {{}, {std::byte{1}}};
  std::vector<Request> batch{Request::fetch_add(region, 0, 8, 1)};  // The writes queue behind this.
  for (auto& page : pages) batch.push_back(Request::write(region, 0, page));
  Request look = Request::read_range(region, 0, 0, std::as_writable_bytes(std::span(&word, 1)));
  while (!client.run_anew({&look, 1})) {}
  meet();
  client.run(std::span(batch).first(count > 1 ? 2 : 3));
  meet();
  while (!client.run_unfinished({&batch[1], 1})) {}
  while (!client.run_anew({&look, 1})) {}
  std::printf("%lu\n", word);
}
"""

word = int(run_across_an_outage(JOB, only_pages=True))
verdict(word != 0, f"the page holds write {word + 1}")
