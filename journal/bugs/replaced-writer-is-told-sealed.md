# A replaced writer is told `sealed` (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A task is paused with keys gathered. Its successor does the share, and seals the table. The first one's flush gives `sealed`, where `conflict` is promised.

**Cause.** `Stream::reserve` looks at the phase before anything checks the holder.

**Test.** `make open-bugs BUGS=replaced-writer-is-told-sealed`.
