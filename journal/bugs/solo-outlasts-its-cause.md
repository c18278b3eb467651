# A run stayed `solo` after it had a backup again

**Found by** the independent check of a7e4860. A survivor had no backup for a moment, and then had one for three seconds before it crashed. The paused server came back, and all
the pages existed, but they stayed `unavailable` until an operator declared the survivor dead.

**Cause.** `solo` says that the survivor may be reading with no grant, so that nothing would stop it if it were only cut off. Only the end of the fill took the mark off.

**Fix.** The leader takes it off once the survivor has reported an index at which it has an `incoming`. To take it off at the appointment would let a survivor that never heard
of that go on reading beside the merge, as the model shows without `SURVIVORS_WORD`.

**Cost.** One more change to each such run, which starts its fill again. That comes within a few heartbeats of the appointment.

**Test.** `tests/directory/solo_test.cpp`, the search `end_of_solo`, and the mutant `end-solo-unheard`.
