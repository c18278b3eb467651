# A guide to read in order

**The problem.** A model that tried the project as a new user said of the README, "I would close the tab here". Known issues had been 69% of it, in words such as "a batch's unsent rest".
The manual had 63,000 words on pages that stood side by side, and no tutorial. [An earlier trial](a-newcomers-trial.md) had shown that the pages suffice for one who reads them all first, which nobody does.

**The choice.** A guide of eight pages is read in order, and everything else is for look-up, in `reference` and `internals`. The guide repeats facts of the reference in plainer words and leaves out the exceptions.
So a change may now need two edits. The tests that run the guide catch that for commands and calls, and nothing catches it for prose.

## Running the guide

| Question | Tried or weighed | Chosen |
|---|---|---|
| Where do the tested commands live? | A script beside each page can drift from it | The test takes the page's own blocks, and runs them in one shell |
| How does a reader kill a task half way? | The lambda phage's reads take about a second to count, which is too quick for a hand or a `sleep` | The program has `--crash-at`, and dies at a known read. Its output is then exact, and equals Jellyfish's |
| What load runs beside the drain? | An open loop of 5,000 accesses a second gave 287 failures on a starved machine, since arrivals outran the client | A closed loop, which only slows |
| Commands for real machines | They need root and systemd | Only their subcommands and options are checked, against `--help`. `make test-installed` runs the deployment |

The test's pools have a `silence` of 30 s, as the other tests of interfaces do, so that a slow machine evicts nobody.

**That setting showed a bug.** At first the tutorial switched the drained server off before it resumed the task. It then took 108 to 138 s in place of 20, and failed once in four runs. Each growth of the hash table waited 31 s.
The first guess was the killed task's lease. With default settings the wait was 2 s, and ended as the pool evicted the drained server, so it seems that a growth waits for a member that has left. That is listed as `growth-waits-for-a-drained-server`.
The tutorial now switches the server off last, so it does not cover that order.

## Generated lists

| List | From | Why not otherwise |
|---|---|---|
| Commands | `--help`, by the parser that writes the man page | Sharing it showed that the man page had joined two of `bench`'s options, and held the builder's hostname |
| Metrics | A pattern over the sources | A scrape lacks those that appear only in a drain or under load. A test scrapes a pool, to catch a metric that the pattern misses |
| Settings | Names and defaults from the sources, and meanings kept from the page | The header's comments lack the links and the advice, and an edit there rebuilds everything |

The pages are committed, so that they can be read without a build. The cost is that a new option fails CI until `make reference` is run.

## The words

A review listed 25 words of the project's own. Most were replaced by a script with a list of exceptions, and each change was read in context. "Copy", "run" and "link" needed that, since each is also a verb or a piece of the network.
The commands and the sources keep the old words, so the glossary and the protocol's first page map one to the other. Older entries of this journal have the old words too.

| The review's word | Taken instead | Why |
|---|---|---|
| Commit, for a write that lands | Take effect | The directory commits to etcd, often in the same sentence |
| Recovery from old replicas, for a merge | Reconciliation | It is needed as a noun, a verb and the name of a phase |
| Commit interval, for a beat | Tick | It is a moment as often as a span |
| Read repair, for a mend | Heal | The scrubber does it too, and a repair is something else here |
| Stale replica, new primary, catching-up replica | Retained replica, survivor, partial backup | A survivor's retained replica has every write, a survivor may have been the primary all along, and a replaced partial backup is not catching up |
| Unknown outcome | In doubt, defined as that | It is the status's name, and the usual word for such a transaction |
| Session closed or expired | Retired, timed out | The pool has no other use for "session", and a client that has timed out can come back |

## Not done

The README's plot has the recorded medians of `make bench-peers`, and not p99 over time, since no run's timeline had been kept. Valkey's figures there are single runs.
