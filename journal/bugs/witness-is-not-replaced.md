# A witness that had failed once was not replaced, so a pause and a crash needed an operator

**Found by** the tester of the core, 2 times of 2. One server paused. The drained third, which was the survivor's witness, was restarted or stalled for 1 s. The survivor crashed 5 s later, and the first came back. All 2,048 pages stayed `unavailable`. None was lost.

**Cause.** Dismissing a witness marked the run `solo`, and only an `incoming` took that mark off.

**Fix.** A `solo` run gets a new witness, and keeps the mark until the survivor has reported that it knows. Without that wait a survivor that never heard reads on beside the merge, as `lone_survivor.pml` shows.

The old objection was that a survivor which reaches no other server would never read: each new witness would stop it until it was suspected and dismissed.
A rest between tries would only make that rarer. So the leader first has the survivor probe the candidate, and names one that has answered. That uses the messages of probe runs, so no format changes.

**Cost.** Two more changes to each such run. A survivor that reaches no candidate probes one every `link_timeout`.

**Tests.** `Witness.IsReplaced`, `...CountsForNothingIfTheSurvivorHasNotHeardOfIt` and `...IsNotNamedAgainUntilTheSurvivorReachesIt`. In 1,500 seeds of `lone-survivor`, 3,239 runs got a later witness. The script that showed the bug now passes.
