# One simulated seed waits for a drain that has no room (not fixed)

**Found by** CI's search for a mutant. Seed 79082 of b5cc885 ends with "a drain has not finished". It was the only such failure in over 500,000 seeds.

**What it shows.** Two servers are left, and one of them is being drained. The pool rightly says that it waits for room, and every page has two copies. So the trial seems to ask for the impossible.
Why the faults left only two servers was not traced.
