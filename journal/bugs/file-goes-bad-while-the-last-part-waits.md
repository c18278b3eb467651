# A save published another part's damaged file, and deleted the sound checkpoint

**Found by** reading the fix of [resumed-save-trusts-damage](resumed-save-trusts-damage.md), and then shown by a test.
Part 3 waited for part 2, and a bit of part 1's file was flipped meanwhile. All three succeeded.

**Cause.** The last part trusted the read-back of any file that appeared after its own start. Its wait has no bound.

**Fix.** Once every file is there, the last part reads them all. Damage that comes after that read is not seen, just as
damage after the commit.

**Cost.** The other parts' files are read twice, and a save in any number of parts takes at least as long as one machine
needs to read all of it. A save in one part does what it did.

**Test.** `DamagedSaves.AFileThatGoesBadWhileTheLastPartWaitsForAnotherIsSavedAgain`.
