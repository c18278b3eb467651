"""1,100 clients each leave a write unfinished, as the only other server is lost. Another client is fenced.

With --control they are 900.
"""

import signal
import subprocess

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <cstdio>
#include <deque>
#include <pagepool/pagepool.hpp>
using namespace pagepool;
void meet() { std::puts("ready"), std::fflush(stdout), std::getchar(); }
int main(int, char** words) {
  const Options options{.timeout = std::chrono::seconds(10), .context = std::make_shared<Context>()};
  std::deque<Client> clients;
  std::deque<Request> writes;
  for (int n = std::atoi(words[1]); n > 0; --n) {
    const Region region = clients.emplace_back(options).open_region("r");
    if (!clients.back().fetch_add(region, 0, 0, 1).ok()) return 2;
    writes.emplace_back(Request::fetch_add(region, n % 64, 0, 1)).timeout = std::chrono::seconds(1);
  }
  meet();
  for (size_t n = 0; n < writes.size(); ++n) if (clients[n].submit({&writes[n], 1}, {}) != 1) return 2;
  for (Client& client : clients) client.flush();
  meet();
}
"""

p = Local(silence="3s")  # So that every write comes before the eviction.
p.servers(2)
p.run("region", "create", "r", "--size", "128MiB")
backup = p.locate(0)["backup"]
compile_client(JOB, p.folder / "job")
words = ["env", "PAGEPOOL_JOB=job", str(p.folder / "job"), "900" if CONTROL else "1100"]
job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job.stdout.readline()
p.signal(backup, signal.SIGSTOP)
job.stdin.write(b"\n")
job.stdout.readline()
p.kill(backup)
need("eviction", p.evicted)
job.kill()
p.start("retirement", "fence", "--job", "job")  # This one must wait for the writes.
need("end of the job", lambda: not p.hosts())
other = p.client(name="other")
fence = p.start("fence", "fence", "other")
has_ended = within(6, lambda: fence.poll() is not None)
verdict(not has_ended, f"the fence of a client that wrote nothing has ended: {has_ended}")
