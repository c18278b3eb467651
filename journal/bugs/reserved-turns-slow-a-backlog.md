# Turns that were reserved for copies slowed the backlog after a stop

**Found by** seed 4 of `pagepool-sim-failover`, once [copies in lulls](../copies-in-lulls.md) met the longer silence: the longest wait was 401 ms, against a limit of 350. Each change had passed alone.

**Cause.** A step of copying was a whole turn, also in the middle of a round. After a failover a few awaited pages keep a shard's reservation at its shortest patience, so it took about two such turns
a millisecond. They copied next to nothing, but each did all of the shard's other timed work, parked accesses included. We did not find which part of that cost the time.

| One run each, simulated | Longest wait, ms | Failed calls |
|---|---|---|
| As it was | 401 | 8,041 |
| No probes while calls are pressed | 406 | 7,964 |
| No reads through the backup on idle links | 389 | 7,708 |
| No reservation at all | 352 | 6,562 |
| **A reserved turn only copies** | 326 | 6,537 |

**Wrong guesses** were the repair's third, which had not begun, and the first two rows.

**Fix.** Such a turn runs only the mover, the repairer and the copies, in their usual order. Seed 13, of the same story, went from 371 to 313 ms.

The simulator's bound on a turn's work then failed seed 11 of `pagepool-sim-overload`, with 2,443 items against 2,000: a reserved turn had taken what the round's messages paid, and left their work to the next.
A round is now judged whole, as it was before there were such turns, and a reserved turn by itself, with nothing paid.
