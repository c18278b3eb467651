"""Each of 300 tasks adds to every word of 250 pages, and is killed. With --control they end cleanly."""

import subprocess
import sys
import time

from tests.open_bugs.harness.checks import judge
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import resident_mb
from tests.open_bugs.harness.programs import compile_client

STATED_MIB = round(32 * 1.034) + 144 + 32  # By docs/reference/sizing.md.
TASK = r"""
#include <csignal>
#include <pagepool/pagepool.hpp>
using namespace pagepool;
int main(int count, char**) {
  Client client({.timeout = std::chrono::seconds(10), .max_in_flight = 250 * 512});
  const Region region = client.open_region("r");
  std::vector<Request> batch;
  batch.reserve(250 * 512);
  for (uint32_t n = 0; n < 250 * 512; ++n)
    batch.push_back(Request::fetch_add(region, n / 512, n % 512 * 8, 1));
  for (std::span rest(batch); !rest.empty(); client.flush()) rest = rest.subspan(client.submit(rest, {}));
  if (count == 1) std::raise(SIGKILL);
}
"""

p = Local()
p.servers(2, memory="32MiB")
p.run("region", "create", "r", "--size", "1MiB")
compile_client(TASK, p.folder / "task")
end = time.monotonic() + 60
for _ in range(300):
    if time.monotonic() < end and resident_mb(p, "s0") <= STATED_MIB + 10:
        subprocess.run([p.folder / "task", *sys.argv[1:]])
judge({"resident_mib": round(resident_mb(p, "s0"))}, at_most={"resident_mib": STATED_MIB})
