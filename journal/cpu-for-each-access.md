# CPU for each access, and a fair comparison

All figures are from 32-core virtual machines that share their hardware. They had no hardware counters, so profiles are
samples of the clock, and counts are of system calls.

## Why the comparison got half as much from Valkey

A separate driver got twice what `make bench-peers` did from each of Valkey's CPU seconds. Profiles showed two causes.

- **Servers paid to wake the hosts.** Over loopback the sender does that, and it was 30% of Valkey's time and 26% of the floor's.
- **The load was not batched.** Each host kept a sliding window of 64. Its places collected behind Valkey's writes, which wait
  for a replica, and the rest trickled: there were under three accesses to a `read`, and about two writes to a `WAIT`. A window of
  256 was no better. It only raised p99 to 50 ms.

| Thousands for each CPU second, one run each | Valkey | Bare TCP |
|---|---|---|
| 10 hosts with a window of 64 | 81 | 287 |
| The same, with hosts that spin | 105 | |
| 20 hosts with whole batches of 256, which sleep | 136 | |
| **The same, with hosts that spin** | 169 | 478 |
| The same, on uniform keys | 140 | 394 |
| `valkey-benchmark`, on uniform keys | 177 | |

Our first guesses were batches of 64, and cores of their own for the replicas. Neither came near: a batch of 64 is only 16 for
each server. `valkey-benchmark` still gets 15 to 26% more than the generator. It keeps the servers busier and uses one slot for
each, but we have not shown that either is the cause. So the headline divides by Valkey's best figure from either.

## What made an access cheaper

Thousands of batched accesses for each CPU second, in four alternating rounds:

| Design | Rounds |
|---|---|
| Send everything at the end of the turn | 187, 188, 213, 199 |
| Answer each link as soon as it is read, while its buffers are in the cache | 202, 203, 208, 201 |
| **That, and prefetch for up to 32 frames that came together** | 215, 235, 217, 238 |
| That, and never poll | 201, 222, 237, 242 |

The first prefetch called `find` for each key in a row, in the hope that the processor would overlap the misses. It did not:
`find` kept 8 to 12% of the time, half of it on the index entry and a quarter on the chunk. Taking all keys through one step
at a time works. Fetching all of a page showed no gain over fetching its start.

We expected that a shard which slept under batches would save a fifth, since three of the four are often idle. It saved
nothing that could be measured, so polling has no rule for batches.

## Waiting for memory less

In release 0.2.0 half of a batched access's time was in user space, and most of that waited for memory. A page that is not in the cache took
0.55 µs to copy, against 0.06 for one that is. A small program that copies random pages, with 136 ns of other work between them, showed why
our earlier prefetch had not helped:

| Before each copy | ns for each page |
|---|---|
| Nothing | 1,015 |
| The first line of 32 pages has been prefetched, as in 0.2.0 | 772 to 813 |
| All of the 32 pages have been | 797 |
| All of this page is prefetched | 623 |
| **All of the next page is** | 347 to 442 |

Separate runs of the pool differed by up to 40% on a shared machine, which hid any one change. So a trial build read its switches from shared
memory, and a script changed them every 70 ms under one load, in random order. The figures are changes in server CPU for each access, with
about one standard error. Four servers had a core each, with polling off and uniform keys.

| Change | In batches | One to a packet | Verdict |
|---|---|---|---|
| Prefetch the next page | -10% ± 2 | | Kept |
| Read up to 8 links before serving any, so that their misses overlap | | -4.1% ± 0.8 | Kept. 4 and 32 links did as well |
| Remember the chunk that the last search found | -2% ± 2 | | Kept |
| Prefetch both lines of an index entry | -3% ± 3 | | Kept |
| Store pages with the C library's copy, and not GCC's | -2% ± 2 | | Kept |
| Prefetch the next event's link | 0% ± 2 | 0% ± 1, then -2% ± 1 | Kept |
| Prefetch for a lone request too | | +1% ± 1 | No |
| Copy with a loop of vectors, or prefetch past the outer caches | +1% to +4% | | No |
| Edge-triggered epoll, which spares a second look at each socket | +1% ± 1 | -2% ± 1, then 0% ± 1 | No |
| Look for events again before sending, so that more shares a packet | -1% ± 1 | -1% to +1% | No |
| Send to a backup once 24 or 48 kB wait for it | -3% to +2% | | No |
| Send answers at the end of the turn, and not link by link | +13% ± 3, and +7% ± 1 under Zipf | +6% ± 1 | No |

With 100 clients at depth 4 the last row cost 4% ± 1 when they spun, and saved 1% ± 2 when they slept. So each link is still answered at once.

Two more changes had no switch. Short checksums now use the processor's instruction, since ISA-L took 30 to 44 ns for a message's fields, and a
link's first chunk of output is listed in the link itself. Huge pages for the heap made no difference in three pairs of runs.

All together, on 12 cores of a busy machine with 300,000 pages, in three alternating rounds of one second. These are the servers' µs for each access:

| | Before (195f201) | After (93c3b14) | Bare TCP | With three backups |
|---|---|---|---|---|
| In batches | 3.64, 3.05, 3.60 | 2.39, 2.55, 3.20 | 1.99, 2.05, 1.92 | 2.25, 2.21, 1.78 |
| One to a packet | 14.5, 13.6, 13.8 | 12.7, 12.3, 13.6 | 11.8, 14.6, 10.9 | 12.2, 11.8, 12.5 |

With a million pages and two servers to a core, batches fell from 4.99 to 4.10 and from 4.84 to 3.89.

## The roofline

From here on the processor is an EPYC of family 26, on which every store is about twice as quick as above. A page took 0.04 to 0.06 µs to copy within the cache,
0.2 to 0.37 into memory, and 0.3 to 0.6 out of it. That is the least that each step needs:

| | A read | A write, on both servers |
|---|---|---|
| System calls, one to a packet | A receive and a send | Three of each |
| Copies of the page by the kernel | 1, into memory that it first zeroes | 3 |
| Our copies | 1, or none if the kernel reads the store | 4: to the write's buffer, to the link, and to each store. The last two are needed |
| Checksums of the page | None: it is stored | 2 |
| Waits for memory | The index's entry and the page | Those and the record, twice |

A send to a peer over loopback takes 5 to 7 µs, since the sender runs the peer's TCP too. Profiles on 16 cores, with a million pages, give these µs for each access:

| | In batches: pool | Bare TCP | One to a packet: pool | Bare TCP |
|---|---|---|---|---|
| The kernel's copy of pages to send | 0.08 | 0.29 | 0.08 | 0.42 |
| The rest of the kernel | 1.16 | 0.85 | 8.2 | 7.5 |
| User space | 0.78 | 0.15 | 1.37 | 0.48 |
| Directories and etcd | 0.06 | | 0.26 | |
| All | 2.08 | 1.29 | 9.9 | 8.4 |

Bare TCP with a backup on each other server, as the pool has, took 1.33 against 1.13 in batches. So the spread of backups, which lets all servers share a repair, explains most
of the gap in the kernel. With the pool's kernel time, the directories, and only the copies and checksums in user space, an access would take about 1.55 µs in batches and 8.9 one to a packet.
So each target leaves about nothing for leases, epochs, records and admission.

## What else was tried

A trial build changed its switches every 16 ms under one load, and each shard counted its own CPU time and accesses. These are changes in server CPU for each access, with one standard error, on 14 or 22 cores with a million
pages. Batches had Zipf keys, and lone requests uniform ones. The trial build was not committed.

| Change | In batches | One to a packet | Verdict |
|---|---|---|---|
| Send pages straight from the store, with `sendmsg` | 0% ± 0.9 | +1.9% ± 0.9 | No. The kernel's copy grew by as much as ours had taken |
| The same with no prefetch, as bare TCP does it | +3.4% ± 0.5 | +2.7% ± 0.6 | No |
| The same with a prefetch into the second cache only | +3.0% ± 0.8 | +2.7% ± 0.9 | No |
| Send answers once 60 KiB wait, or 120 | +1.8% ± 1.1, +1.6% ± 1.0 | | No |
| Hold a write's answer for the writes that came with it: 0.077 sends for 0.093 | -1.5% ± 0.7, -1.2% ± 0.9 | 0% | No: a write would wait for the slowest backup |
| Hold writes for a backup until it has confirmed the last | +3.7% ± 0.6 | 0% ± 0.6 | No |
| Serve new events for up to 300 µs before ending the turn: 0.075 sends | -3.2% ± 0.8, -3.1% ± 0.8 | -0.9% ± 1.0, -0.9% ± 0.6 | No: writes, probes and parked reads would wait that much longer |
| The same for 100 µs | -2.1% ± 1.4 | -1.6% ± 0.6 | The same |
| Store pages past the cache | +0.8% ± 0.8 | 0% ± 0.5 | No |
| Prefetch a frame before storing into it | +3.1% ± 0.7 | +0.9% ± 1.0 | No |
| Checksum a frame's fields from registers | -0.5% ± 0.9 | -0.3% ± 0.4 | No |
| Find a run by bisecting an array | -0.6% ± 1.1 | 0% ± 0.5 | No |
| Find a chunk without the tree | -1.4% ± 0.8 | -0.6% ± 0.3 | Kept, as a table that grows |
| Decode with no checks | -2.3% ± 0.9 | -0.4% ± 0.6 | No. With the checks that must stay, GCC cleared the message by `rep stos`, which cost more than was saved |
| Keep no write records, as a bound | -2.3% ± 0.4 | -0.9% ± 0.9 | Their places are now prefetched, which took them from 2.2% of a profile to 1.7% |
| `syscall()` in place of the C library's calls | -0.3% ± 0.9 | -0.9% ± 0.4 | No: a preloaded network stack would not see them |
| Link-time optimisation, in separate pools that took turns | +3.1% ± 1.4 | +2.2% ± 1.4 | No |

Nine of these together, with the bound among them, saved 7.5% ± 1.7 and 3.7% ± 0.6. The two that were kept are too small to show between separate pools: much of a wait for memory only moves to the next
instruction that needs it. Huge pages for the heap again made no difference.

Not built:

- **Receiving a write into its frame, and replicating from the received buffer.** The two copies that they would save are 1.4% of a profile. The frame cannot be the page's own, since the checksum and the backup come first.
- **`vmsplice`,** which would spare the kernel its copy and its zeroing. Over loopback the page stays in use until the client has read it, and the shard cannot know when that is. Only the checksum would stand between a write and a torn read.
- **A quieter etcd.** Its time goes to heartbeats and commits, whose rates [set the time of a takeover](starting-etcd-members.md).

## Why the targets are still missed

On 32 cores of the older processor, family 25, `make bench-peers` gave 1.52, 0.69 and 1.20 times Valkey in batches, and 0.69 to 0.80 of bare TCP one to a packet. The hypervisor held cores back in all three runs, and most in the
second. Three quieter runs before these trials gave 1.22 to 1.29, and 0.61 to 0.81. So nothing has measurably changed, and the roofline says why: the gap is the spread of backups, the directories, and user space, where no one function is large.

**Why the full benchmark costs more than a small one.** The same pool took 1.85 µs for each batched access on 14 cores, and 2.92 on 22 some minutes later. Every part of its profile had grown, checksums and decoding as much as
copies, and user space went from 34% to 40%. That suggests that a virtual core is one thread of a real one, and that more spinning clients take more of the other threads. As a control, a loop that only computes ran on four cores
of the 32. It took 0.47 to 0.82 s alone, depending on the core, and 0.63 to 0.85 s beside 20 busy cores. The pool runs more instructions than bare TCP, so it should lose more. We could not see the real cores, so that is not proved.

### Again for 0.4.0

The targets were by then 2.2 times Valkey's best, and 0.9 of bare TCP. These are thousands for each CPU second, with 300,000 pages and windows of 1.3 s. The 32 cores waited 256, 130 and 16 s for the hypervisor.

| | In batches, Zipf | One to a packet |
|---|---|---|
| The pool | 210, 179, 214 | 46, 44, 50 |
| The pool, counting only its time in the kernel | 368, 309, 369 | 60, 57, 63 |
| Bare TCP | 401, 355, 423 | 61, 63, 63 |
| Bare TCP with backups on every other server, as the pool has | 226, 376, 369 | 51, 58, 63 |
| Valkey under the same load | 75, 121, 132 | |
| Valkey's best, under its own benchmark | 175, 177, 155 | |
| The target | 384, 390, 341 | 55, 57, 57 |

So the target for batches is at what the kernel alone costs. One to a packet it leaves 0.2 to 1.6 µs for user space, where bare TCP takes about 0.9 and the pool, with its directories and etcd, 4.2 to 5.2. That gap is real, and no one function holds it.

**The index on huge pages.** Stamps, which were most of it, now share their frames' huge pages. The 4 bytes a page that remain are on the heap. A separate program made dependent look-ups among 38 million pages there: 541 to 745 ns in small pages, and 394 to 510 in huge ones.
That is under 1% of a lone access, so it was not built. An allocator of its own would strand memory as chunks grow, and huge pages in the heap would be cleared on the shard's thread.

**Additions** made 283,000 to 368,000 for each CPU second on four overloaded cores that the client and etcd shared, and Valkey 425,000 to 501,000. On eight cores 0.3.0 had made 591,000, and Valkey 413,000. Side by side a small write is
[16% dearer](lasting-memory.md#what-it-costs) than it was. We have not traced the rest.

**The table through each interface,** on those four cores: adding 2.1 million keys ran at 18, 22 and 18 million a second from C++, C and Python. Merging and looking them up ran at 0.66, 0.78 and 0.56 million. Each key is one small read.

## The client's batches

Release 0.3.0 seemed up to half slower than 0.1.0 in `make bench-interfaces`. Timed in turn on eight cores, the loss was 15% to 30%, and most of it came with 0.2.0. One process then changed its
switches between batches of 8,192 pages, 48 times each. These are changes in time, with a standard error of 2 to 3 points:

| Change | Writes | Reads | Verdict |
|---|---|---|---|
| Copy a page to its reader with a size that the compiler knows, as 0.1.0 did | 0% | -8% | Kept. A small program found either copy the quicker, depending on the buffers |
| The same for a page that is written | +1% | | No |
| Prefetch the next page to be written | -9%, -16% | | Kept |
| Prefetch the reader's buffer | | -1% | No |
| Take a turn after each 45 requests | -14%, -17% | +5% | No |
| Send once 60, 120 or 180 KiB wait on a link | -33%, -32%, -23% | | Kept, at 120 |

These are thousands of pages a second from C++, for 128 MiB, or 4 MiB when blocking. They are medians and ranges of seven turns, on eight cores of a busy machine.

| | 0.1.0 (fac6961) | 0.2.0 (a7e4860) | 0.3.0, with these changes |
|---|---|---|---|
| Batched writes | 398 (341 to 513) | 354 (351 to 467) | 590 (540 to 693) |
| Batched reads | 772 (667 to 969) | 656 (604 to 1,026) | 743 (630 to 915) |
| Asynchronous writes | 289 (251 to 315) | 254 (236 to 302) | 237 (210 to 373) |
| Asynchronous reads | 536 (504 to 575) | 469 (422 to 561) | 410 (386 to 655) |
| Blocking writes and reads | 15 and 23 | 14 and 25 | 14 and 23 |

Asynchronous calls that submit one request each are still slower than both. The library takes half as much time again in user space as in 0.1.0, spread over many functions. One part is the check for a restored
clock, which reads two clocks at each call.

## The peak that seemed to fall

With 100 clients at depth 4, f78606e had been 4 to 5% below 0.2.0 in [six pairs of runs](beat.md#beside-the-release). We could not reproduce that with its successor
195f201. The pools stood side by side with 250,000 pages, and took the load in turn for 1.2 s, twelve times each:

| Servers | Clients | Thousands a second: median and range | Clients' µs for each access, in each of three sets |
|---|---|---|---|
| 0.2.0 | 0.2.0 | 615 (525 to 673) | 16.9, 15.3, 15.9 |
| 195f201 | 195f201 | 630 (574 to 658) | 16.7, 15.7, 15.7 |
| 0.2.0 | 195f201 | 640 (564 to 685) | 16.6, 15.3, 15.5 |
| With the groups and the prefetch | The same | 621 (577 to 668) | 16.3, 15.1, 15.7 |

The generator's ten cores were full, so this peak measures the client, three quarters of whose time is in the kernel. Old and new clients that ran at the same
moment against one pool were within 1.2% of each other. The servers made 0.82 sends for each access in 0.2.0, and 0.80 since.

## Polling, and a pool at rest

**Cores at 200,000 accesses a second.** We tried one polling thread for two shards (f5a6624).
The second thread lends its loop while both are light and neither is copying, and is called back at a long turn.

| 16 shards, five alternating rounds | Cores | p50, µs | p99, µs |
|---|---|---|---|
| **Each shard polls** | 14.9 to 15.8 | 137 to 174 | 1,786, 1,688, 680, 414, 1,901 |
| Pairs, which join below 70% of a core | 14.7 to 15.1 | 137 to 160 | 803, 631, 483, 426, 705 |
| No polling | 7.5 to 8.0 | 219 to 266 | 1,982, 844, 664, 713, 1,098 |

Pairs that join below 50% took 13.3 to 14.9 cores on another machine. So they were seldom together. The likely cause is that
the work itself is near the limit: even the floor takes 6.1 cores. We did not count the reasons for each recall. Pairs had the lower
tail in four of these rounds, but not on the other machine (389 and 6,619 µs against 446 and 344), so that is taken for noise. Only
sleeping reaches 8 cores, and it makes the median access half as slow again, so it stays a setting.

**At rest** a pool takes 0.23 cores: etcd 0.14, and the shards 0.07. The shards' time goes to their heartbeats, which each sends to
every partner ten times a second. Turning off polling saved nothing. With `GOMAXPROCS` at 2 or 1, etcd took 15% or 29% less, which is
not enough and has the drawback given in `starting-etcd-members.md`. Reaching 0.10 would take rarer heartbeats, and so slower failover.
