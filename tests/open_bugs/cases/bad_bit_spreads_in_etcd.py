"""A bit flips in etcd's leader while one member is far behind. That catches up while the third is down.

With --control the third stays up.
"""

import base64
import http.client
import json
import mmap
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict
from tests.open_bugs.harness.daemons import Site

SOUND, DAMAGED = b"sound-region", b"round-region"
p = Site(3)


def call(member: int, path: str, request: dict[str, object], times: int = 1) -> Any:
    link = http.client.HTTPConnection("etcd")
    with socket.socket(socket.AF_UNIX) as link.sock:
        link.sock.connect(str(p.folder / f"etcd/etcd{member}/sockets/client:0"))
        for _ in range(times):
            link.request("POST", f"/v3/{path}", json.dumps(request))
            reply = link.getresponse().read()
    return json.loads(reply)


def leads(member: int) -> bool:
    status = call(member, "maintenance/status", {})
    return bool(status.get("leader") == status["header"]["member_id"])


def values_at(member: int) -> bytes:
    found = call(member, "kv/range", {"key": "AA==", "range_end": "AA=="}).get("kvs", [])
    return b"".join(base64.b64decode(entry.get("value", "")) for entry in found)


p.servers(3, "1MiB")
p.need_members()
p.run("region", "create", SOUND.decode(), "--size", 4096)
behind, *others = sorted(range(3), key=leads)
p.send(signal.SIGSTOP, f"etcd{behind}")
# etcd cuts its log after 10,000 entries.
with ThreadPoolExecutor(32) as threads:
    list(threads.map(lambda _: call(others[1], "kv/deleterange", {"key": "eA=="}, 330), range(32)))
third, leader = sorted(others, key=leads)
database = p.folder / f"etcd/etcd{leader}/voter/member/snap/db"
with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as db:
    while (at := db.find(SOUND)) >= 0:
        db[at] ^= 1
require(DAMAGED in values_at(leader), "the bit did not flip")
if not CONTROL:
    p.kill(f"etcd{third}")
p.send(signal.SIGCONT, f"etcd{behind}")
need("catching up", lambda: SOUND[1:] in values_at(behind))
has_spread = DAMAGED in values_at(behind)
verdict(has_spread, f"the member that was behind has the {'damaged' if has_spread else 'sound'} value")
