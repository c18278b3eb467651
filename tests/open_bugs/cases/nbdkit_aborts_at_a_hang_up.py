"""Clients of nbdkit are killed with replies on their way. With --control it has `--threads=1`."""

import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BUILD

p = Local()
p.servers(2)
p.fill_for_bench("b", "64MiB")
path, plugin = p.folder / "socket", BUILD / "nbdkit-pagepool-plugin.so"
p.launch("nbd", ["nbdkit", "-fU", path, *["--threads=1"] * CONTROL, plugin, "region=b"])
need("socket", path.exists)
words = "fio --name=r --thread --ioengine=nbd --rw=randread --bs=64k --iodepth=64 --loops=1000".split()
for _ in range(25):
    p.launch("fio", [*words, f"--uri=nbd+unix:///?socket={path}"])
    time.sleep(0.6)
    p.crash("fio")
    if not p.runs("nbd"):
        verdict(True, p.log("nbd").splitlines()[-1])
verdict(False, "nbdkit outlasted 25 clients")
