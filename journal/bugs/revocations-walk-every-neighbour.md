# Each revocation walked all its neighbouring runs

**Found by** the simulator's bound on the work of one turn, at seed 705012772 of the tuned build: once in some 30,000 seeds.

**How it showed.** A shard that was told of 25 moves at once worked on 6,014 items in that turn.

**Cause.** To revoke ahead, each move listed a whole slice of runs on either side, and only then took the few that fit `move_range_pages`.

**Fix.** It walks outwards, and stops at the first run that does not fit. Forty seeds kept their digests, so it picks the same ranges.

**Test.** That seed fails without the fix and passes with it. No directed test forces the moment.
