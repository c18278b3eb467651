# A name's control characters reached the operator's terminal

**Found by** a tester who gave the commands bad input.

**Cause.** Names may not have ASCII's controls, but U+0080 to U+009F passed, and U+009B begins a terminal's command.

**Fix.** They are escaped where text leaves a process: a command's output and errors, and the daemons' logs. To refuse such names would not have been enough, since regions that are stored with them must still open and be listed.

**Test.** `Regions.ANameDoesNotActOnTheTerminal`.
