"""An agent that serves only its old guests gives them up when it is restarted, though they have leases.

etcd is wiped and the pool gets new servers, while the old ones live on with the data. A guest and a direct
client go on reading. The agent is then restarted. With --control it is left alone.
"""
import shutil
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent


def read(client, region):
    for _ in range(2):
        try:
            return region.read(0, bytearray(4096)) and "ok"
        except pagepool.LeaseExpired:
            try:
                client.renew()
            except pagepool.Error as error:
                return error.status
        except pagepool.Error as error:
            return error.status


p = Local(host_lease="10s")
p.servers(2)
direct = p.client(timeout=2)
agent = Agent(p).start()
guest = p.client(timeout=2)
direct.create_region("r", 64).write(0, b"o" * 4096)
both = [(client, client.open_region("r")) for client in (guest, direct)]
p.kill("d0")
p.kill("etcd0", how=signal.SIGTERM)
p.send(signal.SIGSTOP, "s0", "s1")  # Until the new pool has servers of its own, or these would halt it.
shutil.rmtree(p.folder / "etcd")
p.start("etcd0", "etcd", "--name", "d0")
p.start("d0", "directory", "--name", "d0")
p.server(2), p.server(3)
p.need_up(2)
p.send(signal.SIGCONT, "s0", "s1")
time.sleep(4)
require([read(*each) for each in both] == ["ok", "ok"], "the old servers do not serve")
if not CONTROL:
    agent.stop(signal.SIGTERM)
    agent.start()
time.sleep(11)
ends = [read(*each) for each in both]
verdict(ends[0] != "ok", f"the guest's read gives {ends[0]}, and the direct client's {ends[1]}")
