# Servers kept the memory of a region that was dropped in a drain

**Found by** the independent check of a7e4860: 15 s after a drop of 512 MiB in a slow drain, the servers still took 1,565 MiB.

**Cause.** Servers keep memory ready for what a failure would bring them. The directory held that figure still while anything moved, since moving pages are held three times.

**Fix.** While pages move the figure may fall, though not rise.

**Cost.** None.

**Test.** `Drains.ADropInTheMiddleLetsServersGiveMemoryBack`. The case then left 185 MiB resident.
