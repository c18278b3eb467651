# A removal trips on a member that never started (open)

**Found by** the case of [another bug](removed-directory-leads-again.md), which killed two members too early.

**How it shows.** A new pool's last etcd member is killed as it first starts. `directories remove` then exits with 1: `key 'clientURLs' not found`.

**Cause.** etcd lists a founder's client address only once it has started, and `serves` in `voters.cpp` takes that for granted.

**Test.** `make open-bugs BUGS=removal-trips-on-an-unstarted-member`.
