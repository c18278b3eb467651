# A write that never finished could cost a page its last sound copy

**Found by** the simulator's check `SoundCopies`, in 8 of 165,000 seeds. It has not been shown on real processes.

**How it showed.** One bit flipped, servers stalled, nothing crashed, and the page gave `corrupt`. No answer was wrong.

**Cause.** A mend took only the version that its shard had, and an eviction in the middle of a write leaves the two copies at different versions. The first note blamed a primary
that writes in place before its backup has the write. It does not: the backup stores first. With A as the primary and B as the backup, there were three cases.

| Damage on | Then | Fix |
|---|---|---|
| A | B stores a write over its sound copy, and both are evicted, B first. The merge pulls only A | The merge takes B's later version, with its records, once no copy has A's sound |
| A | B is evicted during a small write. A finishes it with a new backup, which gets the damaged page | A holds the write until the mend has ended, and also takes B's page at the version of a held write |
| B | B applies a small write and takes over. A has dropped that write | A's retained copy keeps its unfinished writes, and makes the version that a mend asks for. Reuse keeps the sound page that this needs |

The check excused the last two as "a small write on top of the damage". It now excuses only a crash or a second flip, and requires a sound copy at the primary's version or a later one.
It cannot see an unfinished write, so it follows a version only once a primary has stored it. Half of the seeds with damage now strike while the primary has an unfinished write.

At first a write of the whole page ended the hold. The model showed that the small write ahead of it then finishes damaged, and an eviction can come before the whole one does.

**Rejected.** A backup that keeps the overwritten bytes copies 4 KiB for every write. Checking the whole page at every small write undoes the sector sums, and still misses a flip during the write.
Patching a damaged page from another version, sector by sector until the checksum fits, gives a wrong page if sectors end in their own CRC32C.

**Cost.** Nothing is copied or checked on the path of an ordinary write. A held write stays in doubt until the former backup is back or dead. Its page takes no other write meanwhile, and fences wait for it if its client is retired.
`Pull` has a new field, which an older server ignores.

**Test.** `DamageInAMerge.*`, `DamageUnderSmallWrites.*` and `Reuse.ASoundPageIsNotFreedForALaterOneThatIsDamaged`. The model is `damaged_writes.pml`.
The mutants are `merge-keeps-damaged-version`, `finish-small-write-on-damage` and `server/mend-without-unfinished-writes`.
