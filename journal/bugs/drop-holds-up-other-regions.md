# A drop holds up other jobs' calls on regions (open)

**Found by** a review of release 0.6.0.

**How it shows.** A reader of a sealed region is killed, and the region is dropped. Another job's `create_region` then took 4.5 s.

**Cause.** The leader works on one call on regions at a time, and the drop keeps its turn while it outwaits the lease.

**Test.** `make open-bugs BUGS=drop-holds-up-other-regions`.
