"""After a stop, etcd goes back to a copy, and the servers start before their disks are mounted.

A program writes to that pool. The disks are then mounted, and the servers restarted. Their parked files have
later ids than their memory. With --control the disks stay away.
"""

from pathlib import Path

from tests.open_bugs.harness.calls import fill
from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

NAMES = ("s0", "s1")
TEXT = "written to the restored pool"


def await_members(joins: int) -> None:
    need("new members", lambda: all(p.log(name).count("has the id") > joins for name in NAMES))
    p.need_up(len(NAMES))


def is_in_memory() -> bool:
    return any(TEXT.encode() in file.read_bytes() for file in Path("/dev/shm").rglob("*") if file.is_file())


p = Local()
disk, away = p.folder / "disk", p.folder / "away"
disk.mkdir()
p.servers(len(NAMES), "--park-dir", disk, memory="32MiB")
p.copy_etcd()
for joins in range(1, 4):  # Each gives them later ids.
    p.crash(*NAMES)
    p.start_again(*NAMES)
    await_members(joins)
p.fill_for_bench("b", "8MiB")
p.run("stop")
p.kill(*NAMES)
p.restore_etcd()
disk.rename(away)
disk.mkdir()
p.start_again("d0", *NAMES)
await_members(4)
with p.client() as client:
    fill(client.create_region("new", 1), TEXT)
need("the page in a server's memory", is_in_memory)
if not CONTROL:
    away.rename(disk)
p.crash(*NAMES)
p.start_again(*NAMES)
is_gone = within(5, lambda: not is_in_memory())
verdict(is_gone, f"the confirmed write is gone from every server's memory: {is_gone}")
