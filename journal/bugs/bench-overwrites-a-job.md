# `bench --fill` destroyed a program's pages

**Found by** a new user's trial of a7e4860. A program wrote 200 pages of a region that `bench` had once filled, and the
next `bench` overwrote them.

**Cause.** Its guard read a sample of 128 pages.

**Fix.** It reads the first 64 bytes of every written page, works out the rest as the load would have written it, and
compares the sum of the checksums with a scan's. Reading whole pages would be simpler, but a load behind slow ports
would then take many seconds to start.

A review of the promises found two changes that escaped that: one to the first word, where the load counted its additions by ones, and one
past the first 64 bytes while another load wrote. A page of zeros among its own escaped too. The load now adds a large odd number, so any
other change to the word shows. Where pages change between the read and the scan, it reads them whole.

**Limit.** With `--filled` and no fill it does not read them whole, so it trusts the user for the bytes past 64 of pages that are being written.
Loads that start together to saturate the ports would otherwise wait behind each other for the whole region.

**Cost.** A load that writes starts later, by one small read for each written page: 0.25 s for 512 MiB, in one run. It
fails if any of them is lost. It refuses a region in which an earlier release's load made additions, and the two cannot add side by side.

**Test.** `Bench.FindsOneChangedPageOrWordAmongManyOfItsOwn` and the two after it.
