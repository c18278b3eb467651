# A slow drain held up the last pages of a fast one

**Found by** the tester of the operator's tools. Beside a drain at 20 KB/s, one with no limit stopped short of its end, and said that it waited for room.

**Cause.** A page moves one copy at a time. Where both copies were on draining servers and the slow drain had begun first, the fast one waited for that whole move.

**Fix.** A drain with nothing else to move cancels one such move of a slower drain, provided that its own can begin. Behind a drain that is no slower it waits, and says so.

**Test.** `Orders.ADrainDoesNotWaitForASlowerOneToMoveTheOtherCopy`.

**Cost.** The slow drain copies again what it had sent of the cancelled move.
