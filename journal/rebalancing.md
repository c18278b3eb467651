# Rebalancing, and who pairs with whom

The figures come from the stage in `tests/directory`: the real directory among servers that only pretend to copy.

**Problem.** Fullness must come within 5% of the mean for at most 1.2 times the least movement, without oscillating,
while load is evened out too and each server keeps about 16 partners.

**Fullness.** The usual hysteresis (start at 5%, stop at 2%) moves four times the least when a server is 6% over.
It is also needless, because fullness counts reserved pages and so has no noise. Instead a move is allowed only if
it lessens the total of pages outside the band. That total only falls, so nothing oscillates, and the work stops at
the band's edge. Pages moved, over the least possible:

| Case | Ratio |
|---|---|
| One server added to 4 | 1.002 |
| A small and a large one added to 4 of unequal sizes | 1.005 |
| Two added to 32 | 1.008 |

Whole runs move, so where the excess is smaller than one extent the ratio can be higher.

**Load.** A server's fair load goes by its shards or by its memory, whichever gives more. By shards alone, even load
on servers of unequal sizes would look like an imbalance, and the two goals would fight. Above 1.3 times fair for ten
seconds, hot pages and then extents go to servers that stay under 1.15. Then it measures afresh. What was moved is
held for ten minutes, and fullness is restored with backups, which carry little load. A page too hot for anyone stays,
and the rest makes way. With a short `rebalance_delay`, real processes moved 1.25 times the least, because the smoothed
rates lagged the moves for fullness. An overload must now last five seconds whatever that setting says.

**Partners: a wrong guess.** Partners were to emerge from "the emptiest server, while both have fewer than 12", with
ties broken by server order. Every server did get exactly 12, and the tests passed. Then a run at full size killed
one server, drained five and added one:

| | 64 servers | 320 servers |
|---|---|---|
| Ties by order: most partners afterwards | 17 | 94 |
| Pages moved, in mean servers (the least is 0.95) | 3.97 | 4.51 |
| Ties scattered by a hash: most partners | 14 | 15 |
| Pages moved | 0.95 | 0.95 |

The likely cause is that ties by order form closed groups, so that the drained copies all stayed in one group, which
the rebalancer then had to relieve through new pairs. The same change made it try every existing partnership before
it takes a new one.

**Small intents.** With `--batch 1` and two intents in flight, a one-shard server drained its primaries at about 750
pages a second on real processes, because each page waits for a commit. Intents smaller than a slice now share a
lane, up to 16 to one. A drain of 65,536 copies, half of them primaries, then took 5.5 s.

## Fullness against gathering

One simulator seed in about 40,000 never came to rest. Sending a stray run back to its extent can take two moves. After the
first, its server was one page outside the band, so the run was moved out again, and so on for ever. We first guessed that the
run had arrived and was only waiting to be folded, but leaving such runs alone did not end the loop. Leaving strays alone too
ended that seed's loop, but another seed moved the extent's largest run to and fro, with a stray behind it. Evening fullness now
leaves the whole extent alone until it is gathered. Pages that are hot or held do not count, since they are meant to stay away.

That rule made another loop when `move_range_pages` was under half an extent. One move took only the extent's first pages, the
rule kept the others from following, and gathering sent the first ones back. With 1,000 pages to a move, a new server was still
156,736 copies short after 15 s, and 31 of 300 small random pools never came to rest. Evening fullness now sends the rest of a
run after its first part before it chooses again, and all 300 come to rest. Starting every part at once would be simpler, but
would revoke more pages at a time than the setting allows.
