# The layout of CI

Every build has since come to use groups: see [the time to build](build-time.md).

CI took 29 minutes on 32 cores, with one stage at a time, so changes went unchecked. The goal was 15.

## Where the time went

CPU seconds, from a cold cache on an otherwise idle VM of 32 cores, one run:

| Work | CPU |
|---|---|
| The plain build | 3,990 s |
| The ASan build, in groups, and its untimed tests | 8,900 s |
| The TSan build, in groups, and its untimed tests | 2,100 s |
| 81 fault scenarios | 2,700 s |
| The plain tests | 1,200 s |

So compiling is most of it, and a cold run cannot fit 15 minutes however its stages are laid out. That is why ccache is part of CI.

## Compiling

No header stands out. In the files that we traced, parsing was 30 to 50%, and the rest was templates that each file makes
again: the codec, abseil's containers and JSON. A precompiled header could save only part of the parsing, and clang-tidy
cannot read GCC's, so it was not built. Compiling files in groups shares the templates too: the directory's tests took 52 s
as one file, and about 250 s apart.

Only sanitized builds use groups. The plain build is the one that ships, that people edit against, and that mutants are
linked into. Several pairs of files use one name for things of their own, so CMake reads the names and keeps such files apart.
The alternative was a rule that nobody would hear of until CI failed.

One group of 12 files, in CPU seconds on a busy machine:

| Flags | GCC 12 | Clang 14 |
|---|---|---|
| `-O2` | 15 | |
| `-O2`, TSan | 14 | |
| `-O2`, ASan and UBSan | 39 | 22 |
| `-O1`, ASan and UBSan | 29 | 21 |
| `-Og`, ASan and UBSan | 18 | |

Groups help ASan least, since its time is in generating code. Less optimisation would slow programs that have deadlines to
meet, so it keeps `-O2`. Clang is the next thing to try.

## Sharing the cores

The first layout gave half of the cores to timed work, two for each test or scenario, and ran the sanitized builds on the other half.
All 335 timed tests passed. The scenarios kept 14 or 15 of their 16 cores busy at times, and 4 of 81 failed. The VM's host also took up to 5
cores away. So scenarios keep four cores each with nothing beside them, and only the lighter timed tests share the machine.

That layout also ran one untimed stage at a time, and for minutes used 1 to 5 cores of 16: one test takes 195 s under TSan, and
some groups take over two minutes to compile. Now several stages run at once, and those that have no time limit give way.

Low priority alone cannot protect timed tests. Daemons start sessions of their own, and Linux's autogroups share a core evenly between
sessions, whatever the nice values within them.

## From 22 minutes towards 15

The first whole run of that layout took 1,341 s on 32 cores, with part of its compiles cached. The builds ended at 234 s and the scenarios
at 421 s. After that the 12 untimed cores were the limit, with the linters and then the models in one queue, while 20 cores were mostly idle.

| Work | CPU before | After | Change |
|---|---|---|---|
| clang-tidy | 5,670 s | 2,570 s | Version 22, which skips the system's headers. It runs beside the builds, whose last files left cores idle |
| The models | 1,720 s | 1,190 s | Compiling a search of `replicas.pml` took 17 to 34 s at `-O2` and 5 to 7 s at `-O1`, and most searches take under 2 s |
| Untimed tests under TSan | 750 s | Not measured | Suites that start no thread are left out, and so not built. One of their tests took 202 s |

The later figures are from a busy machine, which inflates them. Upgrades ran one at a time for 96 s, and now run side by side.

Version 22 has new checks, and those that flagged only correct code are off. So are two old ones that have widened, `redundant-member-init`
and `inefficient-vector-operation`, with 146 findings between them and no bug. Linting in groups was not tried: some checks look only at the
main file of a compilation.

We expected the slowest timed tests to leave a tail. They do not: under TSan, 395 tests took 1,403 s between them and 179 s in eight
slots. Only more slots would shorten those stages, with fewer cores for each test, so they are as they were. They take 480 s, the scenarios
184 s and the upgrades under a minute. A run therefore fits 15 minutes only if its builds and linters take under three, which needs a warm cache.

Running the upgrades repeatedly showed that their planted bug was not always caught for the stated reason. An eviction between two
restarts went uncounted, and a later restart then hung, once in three runs. The scenario now counts evictions over all of the restarts.

`make test` passed on two cores of a busy machine in 12.4 minutes.

## From 26 minutes towards 15, with an empty cache

A whole run with an empty ccache took 1,540 s on 32 cores. Its roofline has two terms. Untimed work costs its CPU. Timed work costs the cores that it is
given, used or not: four for a scenario and two and a half for a test, for as long as it lasts. Fifteen minutes are 28,800 core seconds.

Each figure is one run, unless it is a range. "Before" is from the runs above, on other machines, and "after" from a machine with a load average of 50 to 100, which inflates CPU.

| Work | Before | After | Change |
|---|---|---|---|
| The ASan build, CPU | 2,600 s, partly cached | 1,300 to 1,850 s | Clang 22. Four files, side by side on one machine: 73 s with GCC 12, 45 s with Clang 14, 40 s with Clang 22 |
| Timed tests under ASan, their times added up | At most 1,450 s: 181 s in eight slots | 827 s | The same |
| Timed tests under TSan, likewise | 1,403 s | 996 s | The same. Its build costs what GCC's did, 850 s |
| Lint, CPU | 2,570 s | 640 and 915 s | clang-tidy takes files in groups |
| Earlier releases, CPU | 967 s | 584 s | They are compiled in groups too |
| The fuzzers' build | All of the simulator | Two of its files | They use no more. The rest was a quarter of that build |
| Two mutants in headers | 54 compilations | 2 | The same bugs, planted where those headers are used |

**Lint.** clang-tidy took as long as parsing alone, 3 to 7 s a file. Some checks look only at the main file, so a group's sources are pasted into one,
not included. Pasting can make a finding that no source has, and gives useless line numbers, so a group with a finding is checked again source by source. What it
can miss is a `using` declaration that one source does not need and a later one in its group does.

**Mutants.** Any change to a message spoiled the recorded seeds, which added up to 33,000, or 3,000 s of CPU to find again. But a seed first draws its plan,
which no message affects, and a plan that once showed a bug is far likelier than others to show it again. So the hunt replays that plan under other
chances. That is a directed story for every mutant, with none to write.
The seven rarest, and the two that had left their headers, were each caught within 55 seeds, and 109 in all. Their recorded seeds add up to 14,178.
Of all 111, seven needed a search. Two of those belong to a simulator with no such plans. The longest took 4,417 seeds.

One of the new seeds also failed with no bug planted. A source heard in one view that its slice was published, that it was to be the new backup, and
that this was cancelled. It rightly emptied its copy, but the check of a move's order looked for the new copy only after that step. It now goes by the commit.

| Tried | Result |
|---|---|
| A precompiled header of the standard library, abseil, JSON and GoogleTest | 6% with GCC and 3 to 25% with clang-tidy. The time goes on templates that our own headers make, above all abseil's B-trees |
| `-O1` or `-O0` for GCC, and `-O1` for Clang's ASan | 16%, 9% and 2% |
| Clang for the models' searches | At `-O0` it saves 1 s of each compilation. At `-O1` it takes 5 s longer to compile, and 3 s less for 2.8 million states |
| A profile of the simulator | Flat: no function has over 3.2%, and the allocator has 12% |
| `-fclang-abi-compat` | It does not mend the one name in Debian's libfmt that Clang mangles otherwise than GCC. So with only `fmt/core.h`, `fmt::format_to` does not link |

A group can fail to compile where its files alone do not: the simulator's `Tally` hid the library's. Lint then says that it checks that group one by one, and passes. The sanitized build fails.

We extrapolated 830 to 860 s. A fresh clone of d14a87e with an empty cache, and the packages installed, took **983 s** on 32 idle cores, so the aim of 900 is missed. Building and linting
took 272 s, and kept 27 cores busy. Scenarios and upgrades took 273 s, timed tests 383 s, and the simulator 55 s. The middle two hold real deadlines, and fail at random when more of them run at once.
`make test` passed on two cores in 15 minutes, in six parts, with 1,515 tests.

The plain build stays as it was, at 2,060 s: it is the one that shows a missing include. Scenarios still have the machine to themselves, though they use half of it.

## Counting unsteady tests

CI once refused this work for [one test that failed now and then](bugs/interrupted-batch-test.md). Before any other change, the timed tests were run once in each of the three
builds in a shuffled order, and the scenarios for ten minutes, 130 runs. None failed, though builds kept the load average at 20 to 120. That is too few runs to see
a test that fails once in a hundred, and a whole run of CI did then find [another](bugs/leave-sent-to-a-deposed-leader.md).

## One queue

CI had grown back to 25 to 29 minutes, and three of eight runs failed on a timed test. The timed tests ran eight at a time on 20 cores that they shared, and the seven `Faults.*` tests had the
highest cost, so they began in the same instant. Each phase also ended with a tail, and a failure was printed only when its stage ended.

Now the builds run side by side, and every other check is a job in one queue, on cores that no other job has.

| Choice | Taken | Why not the other |
|---|---|---|
| CTest's resource groups, or a queue of our own | Our own, of under 100 lines | CTest hands out slots but pins nothing, and knows one build. The scenarios, cases and searches are not its tests |
| Builds in the queue, or before it | Before | They fill every core anyway, the list of tests comes from them, and they write gigabytes to the disk that etcd syncs |
| Letting a small job pass a wide one that waits | No | It needs good estimates, or the wide job starves. Jobs of one width are mostly next to each other |
| `ctest -R NAME` for each test, or its command | Its command | CTest reads 2,000 tests each time. A property that the queue does not know is refused, so none is ignored |
| The scenarios' etcd in memory | No | That would ease them. The mutants and models moved to memory instead, and the planted bugs are built first |
| A shorter start for a pool | Not done | It is etcd's election, and its timeout is one of the product's limits |

**Pinning nearly dropped a check in silence.** `pagepool up` gives a server two shards if it may use four cores for each server, and an agent has a thread for every four cores. On 20 shared cores the tests had
two shards and four threads. On two or three of their own they would have had one of each, and passed, with no two shards of a server for TSan to watch. So the tests' pools now ask for the
sizes that suit the machine, and the one test of the default itself gets 20 cores.

Pinning also loses what sharing gave: a burst could borrow a neighbour's idle cores. One test of each suite ran on two cores of a machine with a load average of 80. Of 176, one failed for it: a `BusyPool` had
failed accesses. So the suite `operations` got four cores, and other tests two, or three under a sanitizer.

A job's CPU time is read from its cores' counters. `wait4` would miss the daemons, which are killed with their namespace. The same counters give the time that the hypervisor took, which was 23% while the machine was overloaded.

The mutants' programs are up to 80 MB each, so each is now deleted once it is caught.

On two cores the builds and linters alone are about 50 minutes, by their CPU time, and the timed tests were 100 more. So `PERCENT` now takes a share of those too.

A script compared the queue's list with what the phases ran, asking CTest and each runner as their commands did. Both had the same 5,915 jobs.

## The first whole run, and stolen cores

It ran on a VM of 32 cores that shares its host, with an almost cold ccache. It missed 15 minutes by far, and showed that our own jobs are not the only neighbours.

| Work | Figures |
|---|---|
| Builds and linters | 641 s, and about 15,300 s of CPU for the builds. The same work had taken 374 s on an earlier machine |
| The five scenarios that run alone | 82 s |
| The mutants | 901 s on eight cores |
| 200 seeds of the simulator | 60 to 80 s, where we had guessed 25 |
| Timed tests | None failed, on two to four cores with untimed work beside them. The run was stopped at 2,730 s, with all of TSan's done and about 1,000 others left |
| Scenarios | 5 of 109 failed, all within seven minutes in which the hypervisor took 40 to 50% of the cores' time. None failed outside them, at 1 to 10% |

We first took that for other machines' load alone, and then for our untimed jobs'. But the time was stolen from cores that sleep and wake often, and hardly at all from busy ones at the same moment.
It seems that on a busy host each waking waits its turn. `server_loses_packets` failed three times of three, with 25 to 45% of its cores' time stolen, and 0.5.0's programs fared no better in the 40 s that they were given.
With a loop at `SCHED_IDLE` on each of its cores, 0.1 s was stolen, and it passed in 20 s. 01b15b47 made the queue do that on every core, and was taken out again: it had met one scenario on four cores, it changes what a poller that yields
sees in every timed job, and it burns a host that others share. It needs a census on 32 cores before it is trusted.

A failed run costs far more than a slow one, so the queue became gentler than that run's, and than the phases:

| Change | Cost |
|---|---|
| Four cores for every timed job, so at most eight at once | The timed tests take about half as long again |
| Scenarios, other timed jobs and untimed jobs no longer overlap | Three tails. A failing unit test is known only near the end |
| No timed job starts while over a quarter of the time is stolen | Up to 15 minutes of waiting. Jobs that are running when it begins are still exposed. It has held jobs for a few seconds, and has not yet met a long spell |

Running a job again when its cores were stolen was the alternative. But a fault test that is run until it passes hides the bugs that only a slow machine shows.

From those times we expect about 50 minutes with a cold cache, and 40 with a warm one. No whole run has had this layout yet.

The roofline on this machine is above 15 minutes even with a warm cache: the seeds alone are 7,000 core seconds, the mutants 7,000, the scenarios about 11,000 and the timed tests over 20,000, against 28,800.
To get there, lower `CORES_A_TIMED_JOB` for the tests whose recorded CPU is low, and use a machine whose cores are its own.

## The second whole run: ask for less

It took 4,416 s, and 7 of its 7,015 jobs failed. All seven were scenarios. Six had 54 to 66% of their cores' time stolen, and the seventh 28%. None of 2,700 timed tests failed, at up to 67%.

Holding every job back had made it worse. The probe spun, saw under a quarter stolen, and let eight scenarios start in the same instant. Those then lost over half.
We had also misread the cause. Here are sleepers that wake every 0.5 ms, one to a core, with about five cores of other work beside them. Each figure is two runs of 2.5 s.

| Cores | A loop keeps them awake | Cores got | Cores stolen | Lateness at p99, ms |
|---|---|---|---|---|
| 8 | No | 5 to 6 | 0.7 to 1.5 | 1.8 to 2.3 |
| 8 | Yes | 12 to 13 | 0.9 to 1.4 | 0.4 to 2.5 |
| 16 | No | 5 to 6 | 1.3 to 1.7 | 1.8 to 2.2 |
| 16 | Yes | 17 | 4.6 | 2.8 to 3.4 |
| 32 | No | 5 | 5 to 7 | 2.7 to 3.0 |
| 32 | Yes | 18 to 20 | 13 | 10 |

So the host had about 19 cores for us, and what is stolen grows with what we ask for. Keeping all 32 awake is the worst choice. Polling in the kernel, through `/dev/cpu_dma_latency`, gained nothing on a busy machine.
Seven scenarios at once, with other work beside them, lost half of their time, and the same three failed with the loops and without.

Now a scenario starts beside others only after a window in which those lost under a fifth. The running scenarios are the probe, and starts are three seconds apart. Scenarios go last, so that the queue
knows how long it may spread them. One always runs, so a host with no room at all can still fail it.

One of the seven was no timing. `other_interfaces` has four Python threads that write the same pages through one client, and retry. Since permits, a retry that another thread has overtaken gives `ambiguous`,
as documented, and the scenario knew no cause for that status. Losing answers for 1.3 s in place of 0.3 showed it twice. The scenario now accepts it only beside another thread's write to that page, and the checker requires that it never landed.
A model that had not written that change found it as strict as the promise allows, and stricter in that such a write must not land. Four threads on eight hot pages often overlap, so the cause is easily met, and an `ambiguous` on a first try could pass. Only the client's unit tests would catch that.

The next run took 3,642 s, with 2 to 20% stolen and other work beside it from its 18th minute: builds 586 s, untimed jobs 875, timed tests 1,440, scenarios 645 and the lone ones 95. No scenario failed for time, so the new rule has
yet to meet a bad spell. Twelve jobs failed, for six causes that all repeated: three bugs in the product, and three tests that another change had outdated. The mutants alone were 869 s, and the last 400 s of their stage.

## Why it takes 32 minutes, and not 15

Three whole runs on 32 virtual cores, with little stolen. Fifteen minutes are 28,800 core seconds.

| | 2be4f84b | The same, with every compilation cached | 0e771709 |
|---|---|---|---|
| In all, s | 2,276 | 2,027 | 1,915 |
| CPU of the builds and linters, s | 8,500 | 1,100 | 4,100 |
| CPU of the untimed jobs | 14,000 | 12,000 | 11,700 |
| CPU of the timed jobs | 15,300 | 15,200 | 13,200 |
| The cores that those held, times their seconds | 38,800 | 37,800 | 34,600 |

So with a warm cache the checks compute for 14 to 15 minutes of the whole machine. The target needs every core busy all the time, and half of that work has real deadlines. Scenarios fail when their cores are nearly full: 4 of 81 did, in the first layout.

A narrower queue would save about six minutes. With two cores each, and 16 at once, the 967 timed jobs of the plain build held 3,300 core seconds where they hold about 6,000, and none failed.
That is one run, with no sanitizer and on a calm host, and stolen cores have failed tests that had four. So they keep four.

**The census.** Those three runs and one before them had 12,369 timed jobs, and five failed. Four were upgrade trials that a changed interface broke every time. One was [chance](bugs/top-test-throttles-its-server.md).
So one run in four failed by chance, where three in eight had with phases. That is too few runs to show a gain, and none of them met a host as busy as the second whole run's.

## Before a merge

The trial was to put back the livelock of [`run_unfinished`](../src/client/batches.cpp), by reverting its two fixes. The test that hangs is in a file that those commits do not touch.

| Order of the affected tests | Result, on four cores of a machine with a load average of 130 |
|---|---|
| All starved, by how often their file was committed with the changed code. The busy loops had sessions of their own | Stopped, far from that test. Each took 15 to 25 s, most of it to start a starved pool |
| First those whose text has a short deadline or a pause. The loops share the test's session | Each took 7 to 14 s. That test hung. The run failed after 290 s |

The rule about deadlines was written knowing that test, so this is no blind trial. The build before it took 17 minutes on that machine, as a header of the client had changed: six minutes needs a warm cache.
Linting that change took 380 s, and 13 s again with clang-tidy's passes remembered.

One of the `Faults.*` tests failed under ASan on four cores that compilers also had: for a minute its clients never had a quarter of a second with no timeout. That fits the guess about why all seven once
failed together. They now have eight cores under a sanitizer.
