# Killed tasks' write records jam a return

**Found by** the tester of the core, on real processes. 600 tasks each added to every word of 250 pages, and were killed. After a kill and start of both servers, up to 21,504 pages were still unavailable a minute later. A plain `restart` never ended.

**Cause.** A killed client leaves its last records until `host_retirement`, and each of these had 4 KiB of findings. A chunk's pages were bounded, but it carried every record of its range: 600 MB. That silenced the sender, which then dropped its own link and began again.

**Fix.** `WriteRecords::prefix` ends a range at the page whose records pass 256 KiB. It bounds a chunk, a slice of a comparison and a slice of erasing. A sender waits while 16 MiB are unsent.
A search by range checks only the key of a record that it passes over.

The first version still cost `restart` one eviction. A turn may do more slices after a long one, and that rule takes each slice for a short one. So a slice that its records cut short now ends the turn.

**Tests.** `LargeRecords.*` in `tests/server/return_test.cpp`. `AreSpreadOverChunks` passes without its fix, so no test guards that bound. The tester's double kill heals in 9 s on a loaded machine.

**Cost.** Up to eight more bytes for each record.

**Left.** Nothing bounds the records' memory. One page's records still go in one chunk, so tens of thousands of killed clients on one page would jam it. A retained copy frees a run's records in one turn.
