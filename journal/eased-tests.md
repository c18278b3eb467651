# Tests that had been eased

**The problem.** A review of the history found fault tests that had been changed after a failure, or emptied by a later feature. Each could hide a bug. We put them back and counted.
The runs had six cores of a shared machine of 32, at a load average of 10 to 140.

## The simulator

**Needless evictions** were only counted at the end of a trial, so one kill or restart switched the check off. Each eviction is now judged as it is committed, until the trial has a general fault other than a kill.

| What excuses the eviction of a running server, beside an operator's order | Result |
|---|---|
| A stall that ended within the last grace period | 2 of 2,500 seeds failed, both wrongly. One server had stalled twice and was found sick. One was out of memory, and its links kept breaking |
| Any earlier stall or shortage of its own (chosen) | 3,000 seeds each of `kills`, `absences`, `damage` and `bad-memory` pass |

`bad-memory` trials add no server for one that stays sick. That had hidden one seed in 26,000, which 3,000 seeds cannot rule out. Planned restarts are not forced, and 3,300 seeds pass.

**A cancelled stop** counted as consent to any loss for the rest of its trial. The simulated operator now asks first, as the command line does, and agrees only to that many pages. 2,000 seeds of `absences` pass.
A dry run that was made to name no loss failed at seeds 176 and 262 of that kind. A search over all kinds had not found it after 500 s, so CI does not plant it.

**Half-wiped memory** was excused after any death in a handler. Now only a death before the end of the first admission counts. No planted bug tells the two checks apart.

**Planted bugs that had gone to unit tests** were built into the simulator again.

| Bug | Kind of trial | First seed that shows it |
|---|---|---|
| `end-solo-unheard`, `merge-past-solo-survivor` | `lone-survivor` | 1 |
| `finish-small-write-on-damage` | `bad-memory` | 3 |
| `read-without-witness`, `release-witness-unheard` | `lone-survivor` | 120, 575 |
| `merge-keeps-damaged-version` | `bad-memory` | 259 |
| `return-drops-old-pages` | `plain` | 1,948 |
| `held-write-called-finished` | `bad-memory` | None of 1,500 |
| `return-keeps-unfinished-write` | `plain` | None of 2,000 |
| `scan-withheld-pages` | `plain` | The search was cut short |

The first three must now fail a seed as well as a unit test. A search for the others would cost CI minutes after any change to a message.

## Real processes

| Scenario | Now | Passed |
|---|---|---|
| `servers_restarted_in_turn` | Default settings, twice the pages, no `--force`, and calls of 100 ms in place of 30 s | 32 of 32 |
| `processes_killed_in_a_drain` | The default lease | 30 of 30 |
| `guests_read_one_server` | Reads of many pages, which agents cannot share | 52 of 52 |
| `guests_fill_one_port` | The same | 30 of 30 alone, as CI runs it, at 100 to 101%. Beside two other floods on its cores, 23 of 30, and as low as 44%. An earlier build passed 28 of 28 beside one at most |
| `deep_writers_fill_the_ports` | One load 0.4 s ahead | 27 of 29 alone, so that is an [open bug](bugs/links-that-begin-behind-a-queue.md). In CI the loads still start together |

Without `--force` the first restart was refused as too busy, just after the scenario's fill. The scenario asks until it is accepted, as the refusal advises. A restart that begins and fails still fails it.

## Tests that had failed now and then

| Test | Passed |
|---|---|
| The seven `Faults.*` under ASan, one at a time | 37 of 37 |
| `guests_ride_out_pauses` | 23 of 23 |
| `every_process_killed`, `crash_then_pause` | 22 of 22 each |
| [fio through a drain and a crash](bugs/fio-ended-before-it-began.md), once mended | 30 of 30 |

Every timed test then ran once under each sanitizer, at a load average of 100 to 160. Only `primary_paused_with_its_clock` failed, under ASan.
The scenario took 1.3 s to learn of an eviction, and so cut its reader off for 4.5 s of a lease of 5 s. The lease lapsed, which the scenario does not allow for. It is unchanged.

`verdict_kept_from_the_source` once waited a minute for its move. By reading, it had cut the source off before the move was ordered. It now waits until `status` lists the move.

Why all seven once failed together is still not known.

## Not restored

- `PlannedRestart.*` keeps `--force` and ten minutes. It also runs under the sanitizers, where we did not try it without them.
- The timed C++ tests keep etcd in memory. The fault scenarios have it on a disk.
- A returning server [reads no page](a-return-reads-no-page.md). The old test would need that undone, which leaves a large shard with one copy for minutes after each stall.
  `DamageOfTheReturned.ItAsksForAPageThatItKeptDamagedUnawares` requires that the scrubber has such a page replaced.
- The fuzzers of memory and files keep a tenth of the inputs. One run of 90 s each passed, with 8,714 and 28,947.
- The scenarios that judge a rate still run alone. The counts above show that they fail far more often on shared cores.
