# Two partners that reach no directory hold up fences (open)

**Found by** the work on [a leader's bad routes](leader-misses-a-rack.md), whose fix leaves it. The same holds for one such server whose partner crashes before it is evicted.

**Cause.** A fence waits until every member has heard of it. These cannot hear.

**Why it is open.** They have the only copies of some pages, and may be serving them, so no eviction helps.
