"""A new pool's last etcd member is killed as it first starts, and is removed. With --control it has run."""

import time

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local(5)
need("founding", lambda: "starting etcd" in p.log("etcd4"), step=0.001)
if CONTROL:
    p.servers(2)
    need("sound pool", p.is_well)
p.kill("etcd4", "d4")
need("leader", p.terms)
time.sleep(2)
done = p.attempt("directories", "remove", "--dir", p.config.parent, "d3", "d4")
verdict("json.exception" in done.stderr, said(done))
