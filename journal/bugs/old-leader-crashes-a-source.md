# A leader of 0.6.0 can still crash a move's source (open)

**Found by** the author of the fix that leaves it, by reading.

**How it shows.** It has not been seen. A source that misses both the cut of a growth and the next growth can abort, or leave the pool.

**Cause.** A leader of 0.6.0 still moves ranges that are being placed or swept, which later ones hide.

**Test.** None yet.
