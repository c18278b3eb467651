# A healthy server is found sick during its merges (open)

**Seen.** `pagepool-sim --trace --first 103014122`, built with GCC, fails with "s0 was evicted with no fault". Servers are only killed in that plan. s0 starts again at 2.9 s, and the faults end at 3.5 s.
At 5.3 s the leader finds s0 sick for stalls, and at 5.8 s, as its merges end, evicts it. The check stops the run there, and no check of data had failed by then.

**Cause.** Not traced. A guess is that clients count waits for pages that are being merged, or for killed servers, as stalls of s0. It was one seed in about 100,000, and whether 0.5.0 does the same is not known.
