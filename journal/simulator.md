# The simulator, and what it found

**Problem.** The races that matter need a fault within microseconds of a particular message, or three failovers of one
page in a row. Real processes give a few such tries a second, and none can be repeated.

## Choices

- **Contents name their history.** A general linearizability search is too slow for every result, and a check of
  versions alone cannot place a write in doubt. A write fills the page with its number and each addition has two bits of
  its own, so any read says which writes made it. What is left is matching unknown versions to writes in doubt.
- **The table comes from etcd's log, not from a leader.** A leader's table is ahead of what is committed, and there may
  be two leaders.
- **P2 is read from the stores.** Waiting for a loss needs the harmful crash to follow by chance. Counting copies found
  the full-witness bug below in 6 of 5,000 seeds, and waiting for `lost` in 2.
- **Processes, not threads,** so that a `POOL_CHECK` in the product names its seed and the rest go on.

A seed takes about 16 ms of one core.

## Bugs found in the product

Seeds are those of the day, and mean something else after any change.

| Seen in | Bug | Fix |
|---|---|---|
| 8 of 5,000 | A full witness was replaced. That discarded the second copy of acknowledged writes, and the elder's remnant, so one crash lost the run | The keeper tries that witness until it has room. The price: the run stays short of a copy until then, or until that server is evicted |
| 2 of 5,000 | A region dropped while one slice awaited its verdict was never freed at the source | Only that slice is left to the mover |
| 1 of 30,000 | `fence` was done while an evicted primary and backup, cut off with the host, still acknowledged its writes | A fence waits for merges |
| 4 of 100,000 | `fence` was done while a deposed primary still read under its lease. A read showed the page without the host's unfinished write, and a later one with it | A node is not settled until its grants to evicted nodes have run out |
| 3 of 30,000 | Drained servers that were switched off counted against the quorum for ever, so nobody was evicted and no fence finished | Empty servers do not count |
| 1 of 30,000 | `declare_dead` answered `ok` and did nothing, at a new leader, for a server that had restarted once | It is refused until it can act |
| 1 of 30,000 | One flipped bit gave `corrupt`, though the backup being filled had the page | A page is mended from `incoming` too. The first fix believed a former backup that no longer had the page, which 1 seed of 40,000 caught |
| 1 of 30,000 | A restarted server of two shards was told that its name was in use, and exited, if only one shard of its last process had rejoined | It waits for its other shard to displace that process |
| 1 of 100,000 | A page left a node, came back and left again. The first target's late echo freed the copy that was kept for the second | An echo frees only what no later move keeps |
| At 320 servers | Refilling four servers cost the leader 41 s, because each finished move set off a search of 256 pairs | Busy takers are skipped. A day now costs 3.4 s |

## Checks that were wrong

- Step 1 gave a holder a fresh deadline for the revocation that fences it. The design gives it one deadline in all.
- Step 5 asked the committed table whether the source had been given a new copy. The source may be acting on an earlier
  entry, so the check now asks the source's own.
- P4 counted a host's silence from before its first lease had begun.
- A flat minute was too short for one drain in 100,000 seeds: `batch = 1` over thousands of pages, at 8 ms a commit, moving
  55 pages a second throughout. The limit now adds two commits for each page.
- P2 counted a full witness's copies after the directory had begun to replace one whose elder is dead. The keeper's crash
  then loses the run whatever the witness holds. It failed 2 seeds of 100,000, and seed 12,061 made two planted bugs look caught.
  Such a run is now excused until it has a whole backup, and `make mutants` runs each catching seed without the bug.

## How strong it is

The first 22 planted bugs were all caught within 1,500 seeds, which flattered it. Of nine subtler ones, eight survived
15,000 seeds: independent faults almost never strike one page three times while a host stays with the deposed primary.
`faults/cascade` does that on purpose. With it and leases longer than an eviction takes, four of the eight were caught within
2,800 seeds, and the second fence bug above appeared.

Taking out any of these four rules still goes unnoticed, so they are not in `sim/mutants`, and the simulator says nothing of them:

| Rule | Seeds tried |
|---|---|
| A witness's remnant from before its appointment is left out of a merge | 12,000 |
| A confirmation from an earlier epoch is ignored | 12,000 |
| A write from before the run's tenure is refused | 15,000, without the cascade |
| A hello that a later one overtook is refused | 15,000, without the cascade |
