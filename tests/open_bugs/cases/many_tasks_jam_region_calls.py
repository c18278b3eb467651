"""2,560 tasks make the same call to grow a region, and repeat it if it fails. With --control they open it.

That is a tenth of the tasks for which the pool is sized, so they have a tenth of the usual timeout.
"""

import subprocess
import sys
import time

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent, compile_client

TASKS = r"""
#include <atomic>
#include <cstdio>
#include <latch>
#include <pagepool/pagepool.hpp>
#include <thread>
using namespace std::chrono;
int main(int count, char**) {
  pagepool::Options options{.directory_timeout = 1s, .max_in_flight = 16};
  options.context = std::make_shared<pagepool::Context>();
  std::latch go(1), ended(64);
  std::atomic<int> done;
  for (int started = 0; started < 64;) try {
    auto* client = new pagepool::Client(options);
    std::thread([&, client, region = client->open_region("r")] {
      go.wait();
      for (const auto end = steady_clock::now() + 15s; steady_clock::now() < end;) try {
        count > 1 ? (void)client->open_region("r") : (void)client->grow(region, 2000);
        ++done;
        break;
      } catch (const pagepool::Error&) { std::this_thread::sleep_for(50ms); }
      ended.count_down();
    }).detach();
    ++started;
  } catch (const pagepool::Error&) {}
  puts("ready"), fflush(stdout), getchar();
  go.count_down();
  ended.wait();
  printf("%d\n", done.load()), fflush(stdout), getchar();
}
"""

p = Local()
p.servers(3, memory="64MiB")
compile_client(TASKS, p.folder / "tasks")
p.run("region", "create", "r", "--size", 1000 * 4096)
Agent(p, "--threads", 2, "--cache", 0).start()
hosts, words = [], [p.folder / "tasks", *sys.argv[1:]]
for _ in range(40):
    hosts.append(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    hosts[-1].stdout.readline()
time.sleep(2)
for host in hosts:
    host.stdin.write(b"\n")
done = sum(int(host.stdout.readline()) for host in hosts)
verdict(done < 2560, f"{done} of 2560 tasks succeeded within 15 s")
