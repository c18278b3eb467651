# A client that dropped a name twice dropped another client's new region

**Found by** the independent check of 0891cfe. A program drops its region when it is done, and again in its clean-up code. Another client has made a region of that name in between, and loses it.

**Cause.** `drop_region(name)` meant the region that the client had last opened under that name, and a successful drop erased that memory. The second drop then looked the name up. The manual said so, and a test required it.
The same happened to a client that had never opened the region, when it repeated a drop whose answer was lost.

**Fix.** A name stays bound to its region after a drop, and a drop binds it before it is sent. Only opening, making or restoring that name binds it anew.

**Tests.** `Calls.ASecondDropOfANameSparesALaterRegion`, which failed before. It replaces the last lines of `Calls.ADropByNameMeansTheRegionThatTheClientKnows`, which required the loss.

**Cost.** A client keeps about 150 bytes for each name that it has dropped. A long-lived program that cleans up after others must open a name before it drops it a second time.
