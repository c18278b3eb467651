# A pause and a crash left pages unavailable until an operator acted

Later entries go further: [witnesses are replaced](witness-is-not-replaced.md), and [part of what this calls impossible is fixed](last-server-crashes-alone.md).

**Found by** the independent check of a7e4860. A stalls, and B goes on with no server to be its backup. B crashes, and A comes back with every page. They stayed `unavailable` until B was
restarted or declared dead.

**Cause.** A survivor with no backup read under nobody's grant. The directory cannot tell that it has crashed and is not just cut off, so a merge could have taken writes while it still
answered reads.

**Fix.** A grant needs no room. The directory names any member on another server as the run's witness, and B reads under its grants. The merge begins when the witness reports that
they have run out.

**Ideas that were dropped.** A lease from the directory would stop the last server's reads whenever the directory is away. Clients' leases do not end, since a client that is cut off with B
renews at B. A merge that only reads is wrong too: if A was the backup, it may have a write that B never finished, so the two would show different versions.

**What cannot be fixed.** If B was the only server that ran, the pages wait until it is restarted or declared dead. Take one history in which the directory has stopped, and one in which B and
a client are cut off from it. B sees the same in both, and must answer reads in the first. The directory sees the same in the second as if B had crashed. So a write after a merge would make
B's reads old. The model shows that without `SOLO`. Such a pool needs an operator anyway, since a merge needs a second server.

**What is left.** The same wait follows if the witness fails before B does, or is away during the merge. A witness is [not replaced](witness-is-not-replaced.md), since a survivor that reaches none would then never read.

**Cost.** A run with no backup now reads as one with a backup does: it waits for a grant, and if the witness fails, until the directory has dismissed it. That includes a drained witness that
is switched off. `Lineage` has a new field, at format level 3.

**Test.** `Witness` in `tests/directory/solo_test.cpp`, `LoneSurvivor.ReadsUnderItsWitnessesGrant`, the search `witness`, and the mutants `read-without-witness` and `release-witness-unheard`.
