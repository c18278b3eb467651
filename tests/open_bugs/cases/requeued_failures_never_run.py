"""A queue in one array, which puts its failures at its end, never recovers from one stall.

With --control there is no stall.
"""

import subprocess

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
  const auto signal_servers = [&](int number) {
    for (char** pid = words + 2; *pid; ++pid) kill(atoi(*pid), number);
  };
  Client client;
  const Region region = client.create_region("r", 4096);
  std::vector<Request> queue;
  queue.reserve(3'000'000);
  for (int i = 0; i < 3000; ++i) queue.push_back(Request::fetch_add(region, i % 100, 0, 1));
  size_t at = 0, landed = 0;
  for (int round = 0; round < 1000 && at < queue.size(); ++round) {
    const bool stalls = round == 1 && !atoi(words[1]);
    if (stalls) signal_servers(SIGSTOP), std::this_thread::sleep_for(5ms);
    const size_t end = at + client.submit(std::span(queue).subspan(at), {});
    client.flush();
    if (stalls) signal_servers(SIGCONT), std::this_thread::sleep_for(1s);
    for (; at < end; ++at) queue[at].ok() ? void(++landed) : queue.push_back(queue[at]);
  }
  printf("%zu", landed);
}
"""
p = Local()
compile_client(SOURCE, p.folder / "program")
p.servers(3)
words = [int(CONTROL), *(p.pid(f"s{n}") for n in range(3))]
done = subprocess.run([p.folder / "program", *map(str, words)], capture_output=True, text=True, timeout=120)
require(done.returncode == 0, done.stderr[-200:])
verdict(done.stdout != "3000", f"{done.stdout} of 3000 additions were finished in 1000 rounds")
