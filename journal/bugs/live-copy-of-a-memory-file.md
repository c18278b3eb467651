# A copy of a running server's memory file can pass for current (open)

**Seen.** A file was copied while its server ran, and put back after both partners were killed. It served old pages.

**Mended in part.** The file counts heartbeats, an eviction stores the count that the leader heard, and a file behind that count is refused. That ends the case above.

**What is left,** by reading: a leader that heard no heartbeat after the copy, as one elected after the kill, stores no later count. See [lasting memory](../lasting-memory.md).
