# An nbdkit of a sealed region fences another (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A second nbdkit's first client connects just as the leader stalls. That nbdkit offers the disk as writable, and the first one's connection gets an I/O error for every read. The case shows the offer.

**Cause.** `BlockDevice::is_sealed` gives the directory 500 ms, and says no after that. The seal was already in the answer to the open that the nbdkit made as it started.

**Test.** `make open-bugs BUGS=nbdkit-of-a-sealed-region-fences`.
