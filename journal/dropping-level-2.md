# Dropping format level 2

**Problem.** Release 0.3.0 served pools at levels 2 and 3, so some forty places asked which. Level 2 was a second way to recover, with no witness, no
adoption and no resuming in place. It kept an unsigned address for the agent, proofs that a local user could pass on, and drops by name alone. One
[wrong answer](bugs/fence-below-level-3.md) existed only there. The simulator ran only the newest level, so all of that was hardly tested.

**Choice.** 0.4.0 has levels 3 and 4. What is stored stays readable for ever. Only what runs has to be at level 3.

## A pool that still runs at level 2

A directory that finds a level below its own raises it, or a stopped pool's store could never be opened. It used to wait only while programs that
shared *no* level with it dialled. That is not enough here. Servers of 0.3.0 in a pool at level 2 share level 3 with the new directory, so their handshakes
succeed. It would have led, and raised the level with none of the checks of `pagepool upgrade`. Clients of 0.2.0 would have been shut out, and a server's
shorter read lease, which stood only in its own file, forgotten.

| Option | Verdict |
|---|---|
| Halt at any store below level 3 | A stopped pool would need 0.3.0 once more, only to open its store |
| Keep the checks of the upgrade from 2 to 3 | They need a leader that works at level 2, which is the code that was to go |
| Wait while any program of an older release dials | One client of 0.3.0, which is welcome at level 3, would keep a restarted pool from ever starting |
| **Wait while another directory leads, or a server of an older release dials** | Only servers have pages to lose. The log names the step |

## The agent's address

The plain address had one use that was not for 0.2.0: a program could connect to it and learn that the agent had another key. With signed names alone,
such a program would have gone direct in silence. So a signed name now ends in a hash of the address. Anyone can forge that, and gains a line on stderr.

It also let programs without `unix_diag` reach an agent of their own user. That is gone, and an agent that cannot see its own socket refuses to start.
Two agents that start in the same instant can now both give up, where the plain address chose one.
