# A large pool is slow to come back when every server is killed (open)

**Seen** in two of three runs, with 24 TiB of unwritten pages in 24,000 runs, on four busy cores: pages were unavailable for 65 to 100 s. None was lost.

**Not traced.** It may share its cause with the slow return after a stall [at full count](../full-count.md), which also had many runs and few pages.
