# A benchmark of the real shape

## Problem

The drain's figures came from four servers, 400 clients, a million pages and drains of six seconds. Tarnby has 25,600 clients that write, and 38 million pages
a shard. Whatever grows with either was invisible: at 0891cfe the old benchmark shows a p99 of 0.4 ms with no drain, and this one 3.3 ms.

The whole pool does not fit one machine. Its 512 shards and 400 agents take 17 cores when idle. So `make bench-tarnby` keeps what one *server* meets, and has few servers.

## Making 400 machines' load on 13 cores

| Option | Result |
|---|---|
| A process for each machine, with 64 guests and its whole share of the rate, 240 accesses a second | The cores were full at about 150 machines, and the set-up failed after 8 minutes |
| The same at a quarter of the rate | Measured with 20 machines, and scaled to 400: 9 cores for the generators and 5.7 for the agents. With no accesses at all, 5.2 and 2.6 |
| One generator thread for 25 machines' guests, which make 7% of the accesses and mostly write. A direct client for each machine makes the rest, from four threads that spin | Chosen. Guests and agents take 7 of their 9 cores, and the direct clients are 0.15 ms late at p99 |

We guessed that an access through an agent would cost 40 µs. The work does, but on a virtual machine each sleep and wake costs 25 to 45 µs more, and a lightly loaded
generator and its agent slept ten times for each access. A guest's renewals and its `Context`'s second thread account for most.

So a shard has 800 links, where a real one has 400 to 1,600, and the agents' links are quieter than real ones.

**Joining** then took over 130 s. A guest finds its agent by listing the Unix sockets of its network namespace, and there were 51,000, where a real machine has 130.
With a namespace for each 25 machines the whole set-up takes 62 s, and filling the pages bounds it.

## Whose waits count

A real machine has CPU to spare, and these do not. The guests' generators ran 23 ms late at p99. So the figures are those of one more machine, the observer, whose agent and generator have
cores of their own. It was 0.04 ms late. We first had the guests' lateness make a run invalid too. Now they need only carry their rate: they are there to be listed, to hold mappings and to write.

## Checking every answer

`pagepool bench` reads a whole region before it writes, and can tell a stale page by its bytes only if it is the sole writer. A region for each generator would allow both,
but then a revocation would reach few holders. So all use one region, and each has columns of it to itself. It fills those itself, down each column: filling in page order kept
only two links busy, at 56,000 pages a second.

## Fullness

Six servers cannot be 96% full and still drain one, or repair the loss of one. They are sized so that the four which are left at the end are that full. The load does not shrink, so
each of those carries 1.5 times its share, where a real server would carry 1.03 times.

## Measurements

The first full run was of 0891cfe at the default size, 2.4 million pages a shard. The agents' files were then on etcd's disk, and the guests' lateness made it invalid by the rule of the time.

| | Seconds | Copies a second | p99 before and during, ms | Longest, ms |
|---|---|---|---|---|
| Replace | 75 | 32,200 | 3.3, 4.7 | 29 |
| Onto the others | 75 | 31,900 | 3.6, 3.4 | 17 |
| Stall, from waking | 7.3 | | | 812 |
| Kill | 56 | 51,900 | 3.5, 6.0 | 148 |

[The list of runs](runs-up-to-0.4.0.md#a-slice-of-tarnbys-pool) has three alternate pairs of 0891cfe and 80f6070, under the same harness. They are at half that size, to fit six runs in the time that we had the
machine, so their drains lasted 15 to 40 s and not a minute. **80f6070 has not run at the default size.**

| Median (range) | 0891cfe | 80f6070 | Likely cause. No change was run by itself |
|---|---|---|---|
| p99 with no drain, ms | 2.1 (2.0-2.2) | 0.49 (0.49-0.70) | Shards sweep their clients in slices |
| p99 in a replacement, ms | 2.2 (2.1-2.4) | 0.67 (0.57-0.88) | The same |
| Replace, thousand copies a second | 31.4 (31.1-31.4) | 33.0 (32.9-34.4) | The pace's share of the link still bounds it |
| Onto the others, the same | 30.8 (29.9-30.9) | 74 (64-78) | The partners send |
| Its p99, as a multiple | 1.18 (1.07-1.30) | **2.3 (2.0-4.4)** | Every server now copies at its full pace, and sweeps no longer hide that |
| From a stall until two copies, s | 2.2 (2.1-3.0) | 0.59 (0.57-0.64) | A return reads no page |

**The multiples are noisy.** With nothing happening they ran from 0.79 to 1.36, so these runs cannot show a target of 1.1 to be met, and a replacement's 1.16 to 1.39 is barely outside that. Six seconds before is too
short. Hot pages that move between servers are one suspect, untested. The rise onto the others is well outside the noise.

One run of an earlier build lost 6% of the machine to the hypervisor. Its direct clients ran 0.6 s late, and 15,625 accesses counted as failed. It called itself invalid, as it should.
