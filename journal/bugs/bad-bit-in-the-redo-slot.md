# A flipped bit in the redo slot made half of a change

**Found by** random inputs to `tests/fuzz/memory.cpp`, and by reading.

**How it showed.** A flip in the byte that arms the slot, with a kill while a change was being gathered, applied part of that change.
No kill was needed for a flip in the slot's counts: the next change then took along a stamp or a page of the last.

**Cause.** The slot had no checksum, one bit decided whether it counted, and the running process gathered its changes there and read them back. One bit also decided whether passing notes had passed.

**Fix.**

- The running process only writes the slot. What it keeps from one change to the next is there three times, and is read by a vote.
- One store arms the slot and sets its counts, and one clears them. A slot that a flip has armed has no parts.
- Armed is eight ones, and passed is 64. Each is read by its majority. Release 0.4.0 takes both for true.
- An armed change has a CRC, by which one flipped bit is undone.

**Tests.** `FlippedBits.NoneInTheRedoSlotChangesAWrite`, `Recovery.AKillAndAFlipInTheRedoSlotLeaveAChangeWholeOrUndone`, `Recovery.AKillOfTheLastReleaseLeavesAChangeWholeOrUndone`.

**Cost.** It was timed together with the [parity](../parity.md#cost).
