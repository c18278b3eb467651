# `pagepool up` gave up lasting memory unasked

**Found by** a review of what [the fix for `server`](full-shm-ends-lasting-memory.md) left. With a /dev/shm of 64 MiB, a kill of both servers lost their pages.

**Cause.** `up` fell back to `--memory-dir none`, with a note.

**Fix.** Its default `--memory` fits the tmpfs, and a larger one is refused. It takes `--memory-dir`, as `server` does.

**Test.** `PoolWithoutLastingMemory.IsStartedOnlyIfThatIsAskedFor`.

**Cost.** A container with a small /dev/shm needs `--memory-dir none`, or a larger one.
