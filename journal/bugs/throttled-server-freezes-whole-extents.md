# A throttled server freezes whole extents

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** The directory stops just after a server is found throttled. 8,204 of its pages took no writes, where 2,048 may.

**Cause.** `give_primaries` swaps each range in one slice, and `Mover::limit_frozen_pages` allows twice the longest slice of any swap.

**Fix.** The relief uses the usual slices. The tester's case then found 2,063 pages frozen, with one for each further move.

**Test.** `Throttled.ItHandsOverInTheUsualSlices`.

**Cost.** A shard publishes two slices a beat. By arithmetic, one of Tarnby's hands over its 19 million primaries in 90 s, where it took about one.
