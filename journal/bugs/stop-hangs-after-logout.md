# A stop never ended once the memory folders were removed

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** Each server wrote its memory to disk, deleted the file, and began again.

**Cause.** The mark was made after the file, and cannot be made in a removed folder.

**Fix.** In a removed folder new files have no name, like the others there. The mark is made before the file is written.

**Test.** `ParkedMemory.IsParkedThoughItsFolderWasRemoved`.

**Cost, and what is left.** A stop still hangs if two containers' overlays share a disk that is too small for both.

**Two overlays on one small disk** hung a stop too, since each has a device number of its own. Overlays and Btrfs subvolumes are now matched by the size of their disk, and that stop is refused. Two equal disks below them count as one. This was tried by hand with overlays, and has no test in the suite.
