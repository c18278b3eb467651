# A fragmented server refused its own parked file

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** With an index padded to its size at 200 GiB of fragmented memory, every server called its file damaged and started empty.

**Cause.** One index listed every stretch between holes. Only the reader had limits: 256 MiB, the codec's 16.7 million items, and a size of 32 bits.

**Fix.** The file is [a chain of pieces](../parked-pieces.md), and a server reads every index back before it counts as parked. The one index of a file of 0.4.0 is decoded a field at a time, bounded by the file's size.

**Test.** `ParkedMemory.IsReadBackInAnyNumberOfPieces`, `IsRefusedWithoutItsLastPiece` and `MayBeOnePieceWithMoreStretchesThanAMessageCanHold`.

**Cost, and what is left.** No real terabyte was parked. Release 0.4.0 cannot read a file of several pieces. A file that 0.4.0 wrote with an index of over 4 GiB is still refused.
