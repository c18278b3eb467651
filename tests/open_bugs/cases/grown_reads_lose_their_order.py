"""A batch of reads that `submit` takes in parts gains a write, and a read that is before the write sees it.

Default: the reads time out during a stall of 0.15 s. The write is not held back, so their rerun sees it.
--run: no fault, and the grown rest goes to run_unfinished. That has shown only in a fuzzer.
--control: the write is in the first call too.
"""

import subprocess
import sys

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

SOURCE = r"""
#include <csignal>
#include <cstdio>
#include <pagepool/pagepool.hpp>
#include <thread>
using namespace pagepool;
using namespace std::chrono_literals;
int main(int, char** words) {
  const bool control = atoi(words[1]), by_run = atoi(words[2]);
  const auto signal_servers = [&](int number) {
    for (char** pid = words + 3; *pid; ++pid) kill(atoi(*pid), number);
  };
  Client client(by_run ? Options{.timeout = 20s, .max_in_flight = 16} : Options{});
  const Region region = client.create_region("r", 4096);
  const size_t reads = by_run ? 17 : 1100;
  int wrong = 0, rounds = by_run ? 4000 : 10;
  for (int round = 0; round < rounds; ++round) {
    std::vector<uint64_t> seen(reads);
    std::vector<Request> queue;
    for (size_t i = 0; i < reads; ++i)
      queue.push_back(Request::read_range(region, i < reads - 76 * !by_run ? 0 : 1, 0,
                                          std::as_writable_bytes(std::span(&seen[i], 1))));
    queue.push_back(Request::fetch_add(region, 0, 0, 1));
    if (by_run) std::this_thread::sleep_for(round % 20 ? 0ms : 30ms);
    if (!by_run) signal_servers(SIGSTOP), std::this_thread::sleep_for(5ms);
    std::span<Request> rest = queue;
    rest = rest.subspan(client.submit(rest.first(reads + control), {}));
    if (by_run) {
      client.run_unfinished(rest);
    } else {
      std::this_thread::sleep_for(145ms), signal_servers(SIGCONT), std::this_thread::sleep_for(500ms);
      for (; !rest.empty(); client.flush()) rest = rest.subspan(client.submit(rest, {}));
    }
    client.flush();
    while (!client.run_unfinished(queue)) {}
    bool is_wrong = false;
    for (size_t i = 0; i < reads; ++i) is_wrong |= queue[i].page == 0 && seen[i] != uint64_t(round);
    wrong += is_wrong;
  }
  printf("%d of %d\n", wrong, rounds);
}
"""
p = Local()
compile_client(SOURCE, p.folder / "program")
p.servers(3)
words = [int(CONTROL), int("--run" in sys.argv), *(p.pid(f"s{n}") for n in range(3))]
done = subprocess.run([p.folder / "program", *map(str, words)], capture_output=True, text=True, timeout=120)
require(done.returncode == 0, done.stderr[-200:])
verdict(
    not done.stdout.startswith("0 "), f"a read saw the write that follows it in {done.stdout.strip()} rounds"
)
