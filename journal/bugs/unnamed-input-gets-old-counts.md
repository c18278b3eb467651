# A position with no name passes for any input's (open)

**Found by** the independent test of the writers' ledger, on real processes.

| Steps | Result, with status 0 |
|---|---|
| The loop of 0.5.0's manual, with no job, on one sample and then on another | The second run has the first one's counts |
| 0.5.0's library fills and seals a table. Two later jobs each name another input | Both have the old counts, since a sealed table cannot record an owner |
| The same, unsealed | The first has the old counts, and the second is refused |

**The argument** was that a rerun and a run on other input make the same calls. They do, but the library need not guess. It can refuse to resume a position that has no name, until the program says that the input is the same.
So the safest default is not in place, and the fault takes only plain use.

**The price** is a rerun that 0.5.0's manual allows. Refusing only a *named* input on such a position breaks no program of that release, but stops the examples from resuming across the upgrade. Neither was tried.
