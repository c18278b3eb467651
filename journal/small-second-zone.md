# A small second zone keeps its reserve

**Problem.** Eight servers of 32 MiB held 48 MiB of pages, and gained two in a second zone. Every region was then refused. Rebalancing put a copy of each page
on the two, so after a crash of one [a third of the pages took no write](bugs/zones-reserve-misses-two-shapes.md).

| Option | Result |
|---|---|
| Let a repair use one zone if the pool is past its reserve, or after some time | Not tried: [the loss](zones-and-temporary-copies.md) comes back, in a pool whose check passed |
| The same, only if the server's links were closed | Not tried: a killed process keeps its pages, and a machine without power closes nothing |
| Never part copies into any zone's reserve | By reasoning, two like zones that are 70% full would keep pages in one zone for good after a failover |
| The same, only for a zone that the pool can do without (chosen) | 32 MiB are parted, 16 MiB stay as they were, and a crash stops no write |

A zone is small if the zones' reserve cannot be met, and another zone could hold both copies of everything. New regions are let past that reserve
only while some pages are in one zone already. A pool that passes its check is never made to fail it by a region, so one whose pages all fit in the
small zone is limited to that zone's room.

**Later.** New regions pass that reserve [only with `allow_one_zone`](only-an-operator-joins-zones.md).
