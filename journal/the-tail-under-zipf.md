# The tail under Zipf's law

## Problem

With Zipf keys, the rack's p99 before a drain was 3.3, 1.6 and 3.6 ms in 0.6.0, against 1.1, 1.0 and 1.4 in 0.5.0. The targets are 1.0 before and 1.2 during a replacement.
**This trace is partial: it ran on a small rack only, and changed no code.**

## The trial

It records every fourth access with its page, counts each shard's work, moves the hot pages while the load runs, and switches 0.6.0's rules off in slots of about 0.1 s.
It is `journal/zipf-trial.patch` in "Keep the trial that traces the tail under Zipf's law". "Now" is the code before idle shards made their siblings' sends. No answer was wrong, and no access failed.

**Where the hot pages lie** was read at full size: a million pages on 16 shards. The five hottest have the same servers in both releases. With a backup's part counted as half, the hottest shard has 15.4% of the accesses
in 0.5.0 and 15.5% now, where the mean is 9.4%. So a luckier layout, which was the first guess, is not the difference. But shards are 70% busy with uniform keys, so at 1.65 times the mean that one must be about full.

The rest ran on four servers of one shard, with 100,000 pages and 75,000 accesses a second, on ten cores of a machine that had other work. The releases ran side by side. Each cell has three runs.

| | 0.5.0 | Now |
|---|---|---|
| p99 over 3 s, µs | 418, 459, 446 | 696, 762, 532. Later 827, 672, 549 |
| Median p99 over 12 slots that move the hot pages | 451, 395, 389 | 786, 623, 465 |
| The busiest shard, % busy | 76, 79, 78 | 82, 87, 79 |
| Its sends, thousands a second | 42, 45, 45 | 46, 45, 47 |
| Its parked accesses a second | 0 | 229, 348, 203, all behind a write |
| Its turns, % of the time | 0.6 | 0.7, 0.7, 0.6 |
| Of the slowest 1%: the hottest page, which has 8% of all | 11, 10, 10 | 4, 8, 12 |
| Other pages with a copy on the busiest shard, which have 51% | 33, 51, 67 | 57, 69, 64 |
| Reads, which are 80% | 39, 47, 54 | 73, 68, 54 |
| p99 in a replacement, µs | 778, 696, 614 | 1,245, 852, 729 |
| Its time, s | 2.2, 2.3, 2.1 | 0.9, 0.8, 0.7 |

0.5.0 had one set of cores and today's code another. One run of 0.5.0 on the other set, at a quieter moment, had 270 µs. So the machine moves p99 about as much as the release does, and only slots compare well:

| Switched off | p99 over that with nothing off, by run |
|---|---|
| Nothing, as a control | 0.95, 0.96, 0.95 |
| A read's wait for an unfinished write, which is unsafe | 0.90, 0.99, 0.95, 0.89, 1.03, 1.00 |
| Sending after each lone request | 0.93, 0.91, 0.89, 1.00, 1.05, 0.94. At 55% busy, in one noisy run, 1.36 |
| That, and [peers first](where-the-slowest-accesses-wait.md#peers-first) | 1.13, 0.86, 0.91 |

## What it shows

- The slowest 1% are not the hottest page's. They are ordinary accesses, a little more often on the busiest shard. With four shards, though, that one is hardly busier than the rest.
- No rule of 0.6.0 accounts for twice. The wait behind a write, which was the second guess, parks about 0.5% of what that shard receives, and switching it off is within the noise. Turns, where write records are swept, take under 1%.
- Sending early may cost a nearly full shard up to a tenth, which is hardly more than the control's error. It gains where shards are less busy, so it stays.
- Sends and receives are about 85% of that shard's work: 45,000 sends of 11 µs and as many receives of 5 a second.

The likely cause is therefore a few points more work on a shard that is nearly full: from 92% to 96% busy, a queue doubles. The busiest shard had 1 to 8 points more, and that was not split by cause.

## What stands in the way

One thread makes every system call for the hot shard's pages. The cure is to take sends off it, as "Let idle shards make a busy sibling's sends" does. That needs siblings, so this small rack cannot show it.
Whether the full rack now meets the targets was not measured here.

## Polling for slow answers

A proxied client polled through round trips of 4 ms. `BusyPoller` forgets a wait that ends at a timer, so it counts only the last piece of each gap. Adding the pieces up, and polling for one limit between two events, mends that.
With ports of 8 Mbit/s a read takes 3.3 to 6.5 ms. One run each, with 64 clients on one thread:

| Reads a second | The program's µs of CPU for each: as it was | With whole gaps |
|---|---|---|
| 100 | 537 | 449 |
| 250 | 1,799 | 258 |
| 450 | 1,884 | 196 |
| One at a time | 2,657 | 203 |

The agent took 170 to 360 µs either way, so instant answers to renewals needed no rule. A client that gets an answer every millisecond would still poll all the time, however long each one took.

On the small rack, p99 with whole gaps was 1.44, 1.25, 0.98, 0.96, 0.91, 1.11 and 1.04 times that without. The first two runs were the noisiest. [Three runs of the full rack](packets-for-an-access.md#whole-runs) showed no cost beyond their noise, so the change is kept.
