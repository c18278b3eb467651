# A killed primary cannot stand in for its survivor (open)

**Cause.** Unfinished writes are not in the memory file. The survivor may have adopted and shown them, so the killed primary's pages could be older than what was read. If the survivor's memory goes
before the repair ends, the whole run is `lost`, and not only those pages. Before memory outlived its process, the same two faults lost every shared run.

**Seen,** perhaps: 768 pages were lost once, after a kill during another server's restart, a stop of the pool, and one old disk. That fits, but was not confirmed.
