"""A directory is replaced at a new address. Its old machine comes back with its old file and an empty disk.

With --control it has its old disk.
"""

import shutil

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Site

p = Site(3)
p.need_members()
p.kill("d2", "etcd2")
new_file = p.folder / "new.toml"
old_disks, new_disks = p.folder / "etcd", p.folder / "new"
new_file.touch(0o600)
moved = p.config.read_text().replace("10.9.0.4", "10.9.0.5")
new_file.write_text(moved.replace(str(old_disks), str(new_disks)))
p.start("new", 5, "etcd", "--name", "d2", "--config", new_file)
need("successor", lambda: "starting etcd" in p.log("new"))
if not CONTROL:
    shutil.rmtree(old_disks / "etcd2")
p.start_again("etcd2")


def has_joined() -> bool:
    return p.log("etcd2").count("starting etcd") > 1


need("outcome", lambda: has_joined() or not p.runs("etcd2"))
verdict(has_joined(), f"the old member {'took the vote' if has_joined() else 'stayed out'}")
