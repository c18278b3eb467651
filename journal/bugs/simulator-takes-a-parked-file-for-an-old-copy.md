# The simulator took a parked file for an old copy

**Seen.** Seed 201176310 (GCC) failed with "the memory of s3 is an old copy, and passes". The other 19,999 of that run passed.

**Cause.** The check was wrong, and the server right. s3 read its memory back after a `stop`, lost its machine, and started empty. At the next `stop` its parked file prevailed over the empty memory, so
its next process got the memory of the one that had crashed. The check took any memory that follows a crash for a copy that was put back.

**Fix.** The fault that puts a copy back now says so, and the check goes by that. It still requires that such a copy is distrusted, and that no other memory is.
