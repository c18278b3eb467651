# A full /dev/shm silently ended lasting memory

**Found by** an independent test of lasting memory, on real processes.

**How it showed.** Two servers started while another file filled /dev/shm. A later kill of both processes lost their pages.

**Cause.** Without `--memory-dir`, a server fell back to `none`, and only logged it.

**Fix.** It refuses to start, and names `--memory-dir none`.

**Test.** `LeftMemory.EndsWithItsProcessOnlyIfThatWasAskedFor`.

**Cost, and what is left.** A container with a small /dev/shm needs that option, or a larger one.
