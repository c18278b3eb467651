# One slow etcd disk leaves no leader (open)

**Found by** the tester of upgrades and etcd. With 0.7 s for each sync on one disk of three, no directory led within 120 s of a cold start.

**Cause,** by reading. `next_start_step` starts only a majority, which may include the slow member while a sound one waits.

**A fix to try.** None is known. A bare timeout could let an old disk vote.
