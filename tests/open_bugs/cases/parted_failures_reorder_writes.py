"""A batch writes 1 and then 2 to a word while its page is away. Each is then rerun alone, the last first.

With --control they are rerun together.
"""

import signal
import subprocess
import sys
import time

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <cstdio>
#include <pagepool/pagepool.hpp>
using namespace pagepool;
void meet() { std::puts("ready"), std::fflush(stdout), std::getchar(); }
int main(int count, char**) {
  Client client;
  const Region region = client.create_region("r", 1);
  uint64_t values[] = {1, 2}, word = 0;
  std::vector<Request> batch;
  for (auto& n : values) batch.push_back(Request::write_range(region, 0, 0, std::as_bytes(std::span(&n, 1))));
  Request look = Request::read_range(region, 0, 0, std::as_writable_bytes(std::span(&word, 1)));
  while (!client.run_anew({&look, 1})) {}
  meet();
  client.run(batch);
  meet();
  if (count == 1) while (!client.run_unfinished({&batch[1], 1})) {}
  while (!client.run_unfinished(std::span(batch).first(count))) {}
  while (!client.run_anew({&look, 1})) {}
  std::printf("%lu\n", word);
}
"""

p = Local()
p.servers(2)
compile_client(JOB, p.folder / "job")
words = [p.folder / "job", *sys.argv[1:]]
job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job.stdout.readline()
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0", "s1")
time.sleep(0.3)
job.stdin.write(b"\n")
job.stdout.readline()
p.start_again("s0", "s1")
word = int(job.communicate(b"\n", timeout=20)[0])
verdict(word != 2, f"both writes succeeded, and the word holds {word}")
