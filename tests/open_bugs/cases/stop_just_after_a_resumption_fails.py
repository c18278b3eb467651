"""`stop` is run just as the pool resumes from the last. With --control, 3 s later."""

import time

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3, "--park-dir", p.folder)
p.fill_for_bench("b", "8MiB")
p.run("stop")
p.kill("s0", "s1", "s2")
p.start_again("s0", "s1", "s2")
need("resumption", lambda: p.status()["stop"] is None)
time.sleep(3 * CONTROL)
done = p.attempt("stop", "--yes")
verdict(done.returncode != 0, said(done))
