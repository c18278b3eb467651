# Why is my job slow?

## The problem

`top` ranked jobs by their number of accesses, and gave each its share of all waiting. Both go by the depth of a job's batches, and neither by its cost or its pain.

To see it, three jobs of `pagepool bench` ran through one agent on a local pool of four servers, all on four cores of a busy machine. `walk` made blocking reads of 64 bytes, first alone.
Then `import` joined with 256 writes of pages in flight, and `count` with batches of 512 small reads. `walk` fell from 16,467 reads a second to 841. `top` put `count` first, and gave `walk` "0%" of all waiting.

| The same load, two runs | `import` | `count` | `walk` |
|---|---|---|---|
| Share of all waiting, before (one run) | 45% | 54% | 0% |
| Share of the load, now | 81%, 81% | 19%, 19% | under 1% |
| Own time waiting, now | 100%, 100% | 98%, 98% | 99%, 99% |
| Slowdown, now | 1.0, 1.0 | 1.0, 1.0 | 21.3, 26.0 |
| Its true slowdown, by its rate | | | 20.2, 24.9 |

## Who counts

| Option | Outcome |
|---|---|
| Servers count by job | Not built. A shard knows only ranges of clients' ids, and its report would grow with the jobs |
| The agent counts | Not built. It misses direct clients, and cannot see how long a program has been idle |
| Clients add six numbers to the report that has their waits | Chosen. The agent already adds up each job's reports, so the directory gets one for each job and machine |

The time spent waiting is taken when the number of accesses under way leaves zero and returns to it, from the time that the client has already read. The sum of the latencies would count a batch once for each access.
A client that gets no answers reports its wait too, so a job that is stuck has a row, where it used to have none.

Beginning and ending 20 million flights in a loop, seven runs each, in turn, on a busy machine:

| Under way at once | Before, ns for each | After |
|---|---|---|
| 1 | 17.3 to 23.7, median 21.6 | 19.8 to 27.5, median 25.4 |
| 64 | 13.6 to 18.6, median 14.5 | 14.4 to 20.2, median 15.6 |

That is about a ten-thousandth of the 32 us that a lone read took. Counting by operation, with no branch, gave medians of 25.0 and 14.6, which did not pay for the harder code. Servers do nothing new.

## Who suffers

The share of its own time that a job waits does not tell. That was the wrong guess: `walk` waited 97% of its time alone and 99% when it was twenty times slower, since it does nothing else.
The share says whether the pool matters to a job, and only a comparison says whether the pool has become slower.

| Compared with | Outcome |
|---|---|
| The fastest job in the pool | Not built. A job that batches, or one that an agent's cache does not serve, would always look slowed |
| Its own best latency | Deeper batches raise that, with no neighbour |
| Its own best waiting time for each access | Shallower batches raise that |
| Whichever of those two has risen less | Chosen. A neighbour raises both |

A job that starts on a busy pool has no best to compare with. It is still named if it waits the most for the least load, and the line then says that it has not been much faster.
A job that moves from small operations to whole pages can show a slowdown with no neighbour.

## Who causes it

Bytes alone would call a flood of small reads harmless, so an access counts as its bytes and 1 KiB more. That figure is a guess between a link, where the overhead is about a tenth of it, and a CPU, where it is more than a page.
A write counts twice. `top` shows the counts and bytes beside the share, so the reader can weigh them otherwise.

## Asking with the host key

The question is the operator's call, which the leader takes from a link with the host key only if it is `top` with a job. That needs no new message, and the command does not enrol, so it adds no client.
A call in the library was not built: it would be needed in three languages, and a script can use `--json`.

## Free room

The sum of the servers' free memory would promise what the reserve and the zones then refuse. So the directory bisects with the very test that it applies to a new region. A test makes a region of exactly that size, and fails to make one a page larger.

With 320 servers of 8 shards, each its own zone, 38 steps took 0.7 ms for the servers and 1.5 ms for the zones, of the 3.9 to 4.5 ms of a whole status (three runs). So it bisects by the servers first, and weighs the zones again only if they refuse that answer.

## In a browser

Chromium showed the dashboard empty, during a drain, with a server down, and narrow and dark, with no script error. A server that was down read "0.0%, 0 B of 0 B", a short drain "0 min 13 s to go",
and the hottest pages were bare numbers. Jobs were at the bottom of the page, where 64 servers would have pushed them out of sight. All four are changed.
