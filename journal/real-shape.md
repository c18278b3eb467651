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
