"""Three directory machines start after a power cut. One's disk takes 0.7 s a sync, or with --control 1 ms."""

import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.pool import BINARY

p = Site(3)
p.servers(3, "8MiB")
p.need_members()
p.kill("d0", "d1", "d2")
time.sleep(0.5)
p.kill("etcd0", "etcd1", "etcd2")
slow = "strace --seccomp-bpf -f -qq -o /dev/null --trace=fsync,fdatasync".split()
slow.append(f"--inject=fsync,fdatasync:delay_exit={1 if CONTROL else 700}ms")
p.launch("etcd2", [*p.machine(4), *slow, BINARY, "etcd", "--name", "d2"])
p.start_again("etcd0", "etcd1", "d0", "d1", "d2")
need("check of the disks", lambda: p.log("etcd1").count("starting etcd") > 1, 60)
led = within(25, p.is_led)
verdict(not led, f"{'a' if led else 'no'} directory leads")
