# A removed directory leads again (open)

**Found by** a tester of the operator's tools, on real processes.

**How it shows.** A machine that was off when it was removed comes back with its old file. Its etcd member is refused, but its directory follows the log through the others, and takes over at the leader's next restart. The current files do not list it, so commands exit with 3 while `/health` passes.

**Cause.** Only the etcd guard reads `pagepool/removed/NAME`. `ReplicatedLog::consider_takeover` never does, and an operator's call does not count as a seeker.

**Test.** `make open-bugs BUGS=removed-directory-leads-again`.
