# Testing real processes

The simulator runs the state machines, but not the runtime, the library's threads, etcd or TCP. These tests do,
and judge only what a program can see.

## The checker

A general search for a linearization is exponential in the calls that overlap, and a cut leaves thousands of
writes in doubt. But every answer carries the page's version, which fixes the order of all answered calls. What
is left is to match each version that no answered write made with a write in doubt, a small bipartite matching.
A synthetic history of 20 M calls took 14 s and 1.5 GB. It agrees with brute force on 50,000 random histories of
seven calls. It does not check the order between two abandoned writes of one host.

The recorder shares no code with `pagepool bench`, so a mistake in the retry logic of one does not hide in both.

## The network

| Option | Outcome |
|---|---|
| A namespace for each machine, and a router that drops | Chosen. Packets vanish silently, and TCP delivers them late, as on a real network |
| nftables rewrites bytes, to flip bits | Refused in a user namespace. A relay does it instead |
| `netem` delay, to keep a fill going | Not in the test machine's kernel. `tbf` limits the rate instead |

## What the planted bugs showed

- A source that serves reads of a frozen slice passed 95,095 calls of draining under hot writes. Hosts learn the
  new place from the source, so none got ahead of it. `verdict_kept_from_the_source` was written to hold a
  verdict back, and catches it.
- With the default read lease, stopping both a primary's clock and its reader's gives a stale read, as the model
  says. Leases are now trusted only on clocks that cannot both stop, and the scenario passes with default settings.
- That change turned leases off between the tests' machines, which only a planted bug that was no longer caught
  revealed. The readers of a deposed primary now claim the backup's clock, so that they are served under a lease.
- `other_interfaces` caught five of six bugs planted by hand in the combining of writes, in resends and in the block
  device. It missed combined writes in doubt that were reported as refused, because a batch's writes shared one deadline
  and ended unsent together. Half of a batch now times out early while answers are dropped, and it catches all six.

## False alarms

- Five scenarios had calls 102 to 132 ms past their deadline, at a load average of 170 on 32 cores. Calls that
  were answered `ok` were as late, and came in bursts after gaps with no return at all. The thread that watched
  for stalls had been running while the thread doing I/O was not. The recorder now also subtracts each thread's
  wait for a processor, from `schedstat`. The limit is unchanged, and a planted overrun is still caught.
- `overlapping_faults` twice took over 60 s to heal. In the run that was examined, evictions had left one server
  with 92% of the primaries, so the hosts alone asked for about 89 of the 100 Mbit/s that the scenario allowed it.
  The repair was 92% done and moving. Meanwhile the hosts' p99 was 46 to 110 ms: repairs did not yet yield to
  accesses on a link that is full. For a while the scenario lifted the limit before healing. It keeps it again, having
  passed 52 runs of 52 that way, three or four at a time on 8 cores.
- A server died of SIGHUP, which Linux sends to a process group that is orphaned while a member is stopped.
  Each process now has its own session.

## Why `peers_stop_reading` was unreliable

On slower machines it waited 60 s for a quarter second without a refusal: in 5 runs of 8 on an 8-core VM, and in 6 of 6 with
two at once on two busy cores. Every record was linearizable. We guessed that it only needed a faster relay. There were three
causes.

1. The relay was threads of the scenario's interpreter, and used a whole core on one host's 10,000 reads a second. That host was
   refused before any fault. The relay is now C++.
2. The scenario read a history until its end. With the faster relay a starved interpreter never got there, and two runs wrote
   1.3 GB each in ten minutes. A read now stops at the size that the file had, and a scenario has a time limit.
3. After the fault the host still had about a third of its calls refused, for good. With its window taken out, the same core
   served nearly all of them. The window could not grow while answers took over 6 ms: see [host-overload.md](host-overload.md).

On one core that it shared with several compilers, the host had 38% of its calls refused at first, 19% with the first two mended,
and 8% with all three (one run each, side by side). So it still fails there. On two such cores it passed 3 runs of 3 in 11 s,
but so did the original, in 12 to 22 s.

Its check of the servers' memory proved nothing: they grew by 0.1 MiB against a limit of 128, because the host gave up before
the kernel's buffers were full. In `host_asks_without_reading` they grow by 1 MiB, and by 29 MiB with their limit taken out.

## Planting bugs

`patch` puts an added line at its old line number once the context has gone, so a mutant could apply and test nothing. Bugs are
now placed by text that must fit exactly once. Each costs one compilation and a link, where it had cost a copy of the tree and
a turn in one shared build. The rarest, `fence-before-lease-ends`, first showed at seed 64,198. Any change to a message draws the
seeds anew, so a limit of 100,000 would miss it about one time in five. The limit is a million.

## The first soak

Twenty minutes, 517 faults and 5.2 M calls, all linearizable. Beyond their pages, two servers went from 27.5 MB to
29 MB, the directories from 17.3 MB to 19.2 MB, and a host from 13.4 MB to 14.8 MB. Descriptors did not grow. The
soak allows 16 MiB, so it cannot tell a high-water mark of that size from a slow leak.

## Failures that one run in twenty shows

CI failed on one scenario, and the same code then passed all 98. With that many, a failure in one run of 250 fails a third of CI's runs. So we ran
them in random order on 24 to 32 spare machines: 1,640 runs at first, and 3,334 more as the code changed. Two faults were the system's, and four the tests'.

| Scenario | Failed | Cause | Change |
|---|---|---|---|
| `batch_of_the_largest_size` | 1 of about 17 | Starting 524,288 requests kept the loop from its renewals | The library starts 16,384 a turn |
| `guests_fill_one_port` | 5 of 20 | [Filler without a bound](copy-budget.md#filler-without-a-bound) | A late mirror gets no more |
| `second_faults_in_returns` | 3 of about 17 | Its server came back four times, and three make it sick. It passed only if the leader's crash erased that | Several servers take turns |
| `client_back_from_a_timeout` | 2 of about 17 | It forbade an I/O error that the guide promises | It allows that one, and the checker judges the write as in doubt |
| `doubts_left_by_idle_clients` | 12 of 142 | It counted the directory's probes as repeated doubts. We first blamed TCP's backoff, until the sockets' counters showed pages going both ways | The directories are paused meanwhile |
| `full_target` | 1 of about 35 | The target filled and dropped its unfinished moves between two looks | Dropped pages count as a sign that it filled |

Someone who had not written them judged each changed test. `doubts_left_by_idle_clients` covers slightly less, since no directory reacts to its cut.
`server_loses_packets` failed once, while the hypervisor took 13% of its machine. The judge names no sick server while the whole pool stalls, so we left it.
The last 999 runs had one failure, on a machine of which the hypervisor took 5%: in `crash_then_pause`, one page gave `retry`. We have not traced it.

The turns in a large batch hid the planted bug `batch_crowds_out_renewals`, which now takes them out too. So no scenario shows the loss of a link's limit on its own.

## Scenarios that are starved

With five copies at once under sanitizers, `every_process_killed` often waited 60 s in vain for a quarter of a second in which no call missed its deadline. The guess was that a recovered server is slower.
But in all 13 such logs, every page had two copies again 4 to 9 s after the kill. Five copies on four cores served 700 to 2,400 of their 6,000 calls a second each, and missed 9% to 47% of deadlines, before any kill.
A copy that had the cores to itself, under TSan, missed none, and cost the servers 280 us a call before the kill and 271 after.

Two of the five starved copies that were killed then gave `lease_expired`. That was not traced. The scenario keeps the default lease of 5 s, which no server renews while all are down.
