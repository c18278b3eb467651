# A position with no name passes for any input's

**Found by** the independent test of the writers' ledger, on real processes.

| Steps | Result, with status 0 |
|---|---|
| The loop of 0.5.0's manual, with no job, on one sample and then on another | The second run has the first one's counts |
| 0.5.0's library fills and seals a table. Two later jobs each name another input | Both have the old counts, since a sealed table cannot record an owner |
| The same, unsealed | The first has the old counts, and the second is refused |

**The argument** was that a rerun and a run on other input make the same calls. They do, but the library need not guess. It can refuse to resume a position that has no name, until the program says that the input is the same.
So the safest default is not in place, and the fault takes only plain use.

**Fix.** [An input must be named](../whole-tables.md), and a table of 0.5.0 gives no position until a program adopts it. The price is that every program of that release must be edited.
`test_an_input_and_its_writers_must_be_named`, `TableWholeness.ATableOfAnEarlierRelease*` and the upgrade scenario `shared_table` check it.
