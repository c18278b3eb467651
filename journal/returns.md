# A server that comes back

[A later entry](a-return-reads-no-page.md) makes the comparison cheap.

A stall of one second evicted a server, and it came back empty. In release 0.1.0 that copied 253,953 pages when 57 had
changed. At 1.25 TB a server it is 2.5 TB, there and back. Quicker takeover makes such evictions more common.

## Where the old pages go

An earlier design kept a remnant strictly apart, because it may hold a write that no primary finished.

| Option | Result |
|---|---|
| Undo the eviction | Not built. Every rule for leases and links rests on an eviction being final |
| Make the remnant the heir's copy, and overwrite what differs | Not built. It starts with unfinished writes in it, and a merge needs the remnant as it was |
| Keep the remnant whole, and let the heir's copy point into it until it is committed | Not built. An heir that is evicted before it hears of the commit is counted as whole, but its pages are in a remnant that nothing names any more |
| Make the heir an ordinary witness, and move a page to it when the versions match | Chosen |

The last needs no new state in a placement. A merge already pulls the elder and every witness, so it does not matter
which of the two has a page. The backup that took writes meanwhile is relieved, as a full one is, and keeps them.

Our first version moved the pages and left their write records behind, since the primary sends its own. The model
refuted that in 63 steps. A merge pulls the remnant, and gets the record of an unfinished write without its page. Then the keeper
comes back and becomes the only source, so the heir is never pulled. A resend is told "done" of a write that is nowhere.
Records now move with their page.

## A write that was lost through reuse

Release 0.2.0 could answer `ok` to a write that it had dropped. Merges ignored the retained copy of a partial backup that
never heard of its appointment, and reuse did not. It took no page from such a copy, since no version matched, but it took
the write records of each page that it replaced. Six files handled retained copies, so the rule could be forgotten in one.
Now `RetainedCopies` owns them, and both of its ways out pass the same filter.

| Check | Why it missed this | What it does now |
|---|---|---|
| The model | Only the former replica's server could return, and no search had both a return and a backup move | Any server of the lineage returns. `backup_move_and_return` finds the bug in four changes |
| The simulator | It takes five faults in order, and the first must fall within a move that lasts under a millisecond. No check looked at write records, so a program also had to keep its doubt through all five | A directed cascade starts at the commit of the move. The `records` check looks at every copy that becomes whole. The cascade alone missed the bug in 3,000 seeds |

## Comparing

| Option | Bytes a page | Result |
|---|---|---|
| Send the pages whose epoch is newer than the eviction | 0 | Wrong: the model and the simulator both show the missing write |
| Have primaries list the pages written since the eviction | 0 | Not built. It puts work on every write, needs a bound, and says nothing of unfinished writes on the returning side |
| Hashes of groups of pages, then versions where they differ | Under 1 if few pages changed | Not built. Both sides still scan every version, it takes a second round, and a collision is a wrong page |
| Every version, as varints | 3.9 | Chosen |

The 3.9 bytes are for 8 million pages with random counts up to 1,000 and two epochs. On one core of a busy AMD EPYC, the
sender took 36 ns a page and the receiver 58 ns. Extrapolated to 1.25 TB on 8 shards, that is 1.2 GB on the wire, and 2.2 s of
each returning shard's time.

## Waiting before the repair

Comparing alone does not meet the target, because a small server's repair may end before the server wakes. `make bench-failover`,
part `return`, three runs of each on a quiet machine:

| `return_wait` | Pages sent, over those that the server held | From its waking to two copies |
|---|---|---|
| 0 s | 0.37, 1.32, 1.96 | 0.55, 0.39, 0.02 s |
| 3 s | 0.079, 0.080, 0.079 | 0.35, 0.33, 0.36 s |

The load writes 40,000 pages a second, so about 7% of the million really change during the pause.

So fills wait for three seconds when a server fell silent with its links open. The price is paid when such a server has really
died, as in a power cut: its older pages have one copy for three seconds longer. At 1.25 TB the repair itself takes minutes.

A server that comes back is given every run that is not yet repaired, even after a long absence. That sends all of the
difference to one port, where a repair has many. We did not add a cut-off: the rebalancer would send it those pages anyway.

## Primaries

A server that has caught up holds only backups. The rebalancer evened out copies and not roles, and moving a primary
copied it. A swap is a move whose target is the backup, and which sends no page. Freezing a whole extent for one commit
would take fewer commits, but an outage of the directory would then strand a gigabyte. So a swap goes in slices like any move.

A swap is the first way for a node to be primary before and after a view that it missed, with another primary in between.
The model shows an old read unless it waits out its grants then.
