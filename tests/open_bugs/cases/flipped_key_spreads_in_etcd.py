"""One bit of a log entry's key flips in etcd's running leader, and a far-behind member then catches up.

All three are up. With --control the bit is in a value.
"""

import base64
import http.client
import json
import mmap
import re
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict, within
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
    return b"".join(base64.b64decode(entry.get(part, "")) for entry in found for part in ("key", "value"))


p.servers(3, "1MiB")
p.need_members()
p.run("region", "create", SOUND.decode(), "--size", 4096)
behind, *others = sorted(range(3), key=leads)
p.send(signal.SIGSTOP, f"etcd{behind}")
# etcd cuts its log after 10,000 entries.
with ThreadPoolExecutor(32) as threads:
    list(threads.map(lambda _: call(others[1], "kv/deleterange", {"key": "eA=="}, 330), range(32)))
third, leader = sorted(others, key=leads)
if not CONTROL:
    SOUND = re.findall(rb"log/[0-9a-f]{16}", values_at(leader))[3]
    DAMAGED = b"m" + SOUND[1:]
database = p.folder / f"etcd/etcd{leader}/voter/member/snap/db"
with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as db:
    while (at := db.find(SOUND)) >= 0:
        db[at] ^= 1
require(DAMAGED in values_at(leader), "the bit did not flip")
p.send(signal.SIGCONT, f"etcd{behind}")
need("catching up", lambda: SOUND[1:] in values_at(behind))
if DAMAGED not in values_at(behind):
    verdict(False, "the member that was behind is sound")
everything = [f"{kind}{i}" for kind in ("etcd", "d") for i in range(3)]
p.kill(*everything)
time.sleep(0.2)
p.start_again(*everything)
is_led = within(12, p.is_led)
damaged = [DAMAGED in values_at(member) for member in (leader, behind, third)]
print(p.log("d0")[-300:], p.log(f"etcd{third}")[-300:])
verdict(True, f"the key spread. After a cold start: led {is_led}; leader, behind, third damaged: {damaged}")
