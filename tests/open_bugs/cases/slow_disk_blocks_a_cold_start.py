"""Each sync of one etcd member takes 0.7 s, and another member restarts. With --control no disk is slow."""

from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(3)
p.servers(3, "1MiB")
p.need_members()
if not CONTROL:
    slow = "-f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=700000"
    p.launch("strace", ["strace", *slow.split(), "-p", p.pid("etcd0")])
    need("slow disk", lambda: "TracerPid:\t0" not in Path(f"/proc/{p.pid('etcd0')}/status").read_text())
need("leader", p.is_led)
p.kill("etcd1")
p.start_again("etcd1")
rejoined = within(10, lambda: p.log("etcd1").count("starting etcd") > 1)
is_stuck = not rejoined and not any(p.health(i) for i in range(3))
verdict(is_stuck, "after 10 s it still waits, and none leads" if is_stuck else "the pool goes on")
