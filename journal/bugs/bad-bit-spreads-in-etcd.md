# A flipped bit in etcd's leader spread to a member that was far behind

**Found by** the review of [the second opinion](../etcd-second-opinion.md).

**How it showed.** With one bit flipped in the leader's database, a third member that caught up took the damage. Two members then agreed on it, and the health check advised restarting the sound one.

**Cause.** etcd sends its whole database to a member that its log no longer reaches.

| Option | Verdict |
|---|---|
| Have the guard wait if its disk is far behind | The pool would stay down even when the leader is the sound one. A member that was only cut off has no guard |
| Keep a longer log | It only moves the limit, and a restarted leader has none |
| Hold the database at the receiver's front, and check the leader first | Chosen |

**Fix.** The check asks for a second opinion on the leader. If a member differs, it loads the pool's table from each. One that loads beats one that does not, and a later head an earlier one.
If the leader loses, its database is refused and it is asked to hand over. In any doubt the database is let in, since the quorum may depend on it.

**Test.** `FarBehind.AMemberIsNotSentADamagedDatabase`.

**Cost.** Such a catch-up first reads the pool's keys from two members, and waits out a timeout for each that is silent.

**Left.** While the sound member is down too, nothing shows the damage. Nor does damage to a key that the table does not need.
