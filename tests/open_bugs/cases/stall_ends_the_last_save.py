"""etcd is restored, two servers end, and the two with a guest's region stall for 66 s. The guest saves.

With --control no server stalls.
"""

import shutil
import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

p = Local()
p.servers(4)
Agent(p).start()
data, old = p.folder / "etcd/etcd0/voter", p.folder / "old"
p.signal("etcd0", signal.SIGSTOP)
shutil.copytree(data, old)
p.signal("etcd0", signal.SIGCONT)
client = p.client(timeout=2, directory_timeout=2)
client.create_region("r", 1).write(0, b"x" * 4096)
copies = p.copies()
holders = [name for name in copies if copies[name] > 0]

p.kill("d0", "etcd0")
p.kill(*(name for name in copies if name not in holders))
time.sleep(0.5)
shutil.rmtree(data)
old.rename(data)
p.start_again("etcd0")
need("etcd", lambda: p.log("etcd0").count("starting etcd") == 2)
time.sleep(1.5)
stalled = [] if CONTROL else holders
p.send(signal.SIGSTOP, *stalled)
p.start_again("d0")
need("leader", lambda: p.log("d0").count("leading from") > 1)
time.sleep(66)
p.send(signal.SIGCONT, *stalled)
time.sleep(1)
status_of(client.renew)
status = status_of(lambda: client.checkpoint("r", p.folder / "saved", timeout=5))
verdict(status != "ok", f"the save gave {status}")
