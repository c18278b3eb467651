"""A program keeps a region's handle in a file, etcd goes back, and another region gets that id.

Regions are made and dropped until the id comes round, so this shows the harm and not the odds.
With --control the other region gets the next id.
"""

import math
import subprocess
import time

from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client
from tests.open_bugs.harness.tasks import Task

PROGRAM = r"""
#include <pagepool/pagepool.h>
#include <stdio.h>
int main(int count, char** words) {
  pagepool_client* client;
  pagepool_region region;
  char text[7] = "";
  if (pagepool_connect(NULL, &client) || pagepool_open_region(client, words[1], &region)) return 2;
  if (count > 2) return !fwrite(&region, sizeof region, 1, fopen("kept", "w"));
  if (!fread(&region, sizeof region, 1, fopen("kept", "r"))) return 2;
  const pagepool_status status = pagepool_read_bytes(client, &region, 0, text, 6);
  printf("%s", status == PAGEPOOL_OK ? text : pagepool_status_name(status));
}
"""
# A process of its own, since one refuses an id that it has known for another region.
MAKER = """
import time
from tests.open_bugs.harness.calls import fill
name, wanted, end = sys.argv[1], float(sys.argv[2]), time.monotonic() + float(sys.argv[3])
with pagepool.Client(timeout=10) as client:
    while (region := client.create_region(name, 1))._region.id < wanted and time.monotonic() < end:
        client.drop_region(name)
    fill(region, name)
print(region._region.id)
"""


def make(name: str, up_to_id: float = math.inf, seconds: float = math.inf) -> int:
    """Makes the region again and again. Gives its last id."""
    return int(Task(MAKER, name, up_to_id, seconds).hear())


def run(*words: str) -> str:
    return subprocess.check_output(["./program", *words], cwd=p.folder, text=True)


sh("mount -t tmpfs scratch $TMPDIR")  # For quick commits.
p = Local()
compile_client(PROGRAM, p.folder / "program", "c")
p.servers(2, memory="16MiB")
make("first", seconds=0)
p.run("region", "drop", "first", "--yes")
p.copy_etcd()
began = time.monotonic()
wanted = make("mine", seconds=30) + CONTROL
run("mine", "keep")
while time.monotonic() < began + 200:
    p.kill("s0", "s1")
    p.restore_etcd()
    joins = p.log("d0").count(" is joining")
    p.start_again("d0", "s0", "s1")
    need("new servers", lambda: p.log("d0").count(" is joining") >= joins + 2)
    p.need_up(2)
    if make("theirs", up_to_id=wanted) == wanted:
        found = run("theirs")
        verdict(found == "theirs", f"the stored handle of the region 'mine' reads: {found}")
verdict(False, "each restore skipped that id")
