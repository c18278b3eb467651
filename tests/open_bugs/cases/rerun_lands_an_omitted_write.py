"""Two writes to a page go as one and are lost, and the lease lapses. The program reruns only the first.

With --control it has no second.
"""

import subprocess
import sys
import time

from tests.open_bugs.harness.calls import fill, survey
from tests.open_bugs.harness.checks import require, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.programs import compile_client

JOB = r"""
#include <cstdio>
#include <pagepool/pagepool.hpp>
using namespace pagepool;
void meet() { std::puts("ready"), std::fflush(stdout), std::getchar(); }
int main(int count, char**) {
  Client client({.timeout = std::chrono::seconds(1)});
  const Region region = client.open_region("r");
  char pages[2][kPageSize] = {"first ", "omitted "};
  std::vector<Request> batch{Request::fetch_add(region, 0, 16, 1)};  // The writes queue behind this.
  for (auto& page : pages) batch.push_back(Request::write(region, 0, std::as_bytes(std::span(page))));
  if (!client.fetch_add(region, 0, 16, 1).ok()) return 2;
  meet();
  client.run(std::span(batch).first(count > 1 ? 2 : 3));
  meet();
  for (int tries = 0; tries < 5 && !client.run_unfinished({&batch[1], 1}); ++tries) client.renew();
  meet();
}
"""


def meet() -> None:
    job.stdin.write(b"\n")
    require(job.stdout.readline() == b"ready\n", "the job has ended")


p = Site(host_lease="1s")
p.servers(2, "4KiB")
compile_client(JOB, p.folder / "job")
region = p.client(timeout=5).create_region("r", 1)
words = [*p.machine(200), p.folder / "job", *sys.argv[1:]]
job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
job.stdout.readline()
p.cut([200], [10, 11], only="meta length gt 1000")
meet()
p.cut([200], [2, 10, 11])
time.sleep(4)
fill(region, "newer")
p.mend()
meet()
found = survey(region)
verdict("omitted" in found, f"after the rerun of the first write, the page reads as {found}")
