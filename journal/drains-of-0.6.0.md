# The drains of 0.6.0, against their targets

The runs are of 0e771709, and [the manual](../docs/performance.md#a-drain) has each of them. *A limit* means that a measurement shows the target to be out of reach on this bed or by this design. Knowing where the time goes is less than that.

| Target | Measured | Verdict | What stands in the way |
|---|---|---|---|
| The slice, replaced, in 10 minutes | 10.2, 10.1, 11.2 | Neither | `status` names the link. Its share of 85% leaves at least 44,000 copies a second on paper, and drains make 36,000 to 40,000. The gap is not traced. Shards twice as large took 10.5 and 10.6 minutes in the trial build, so it is not the start and end |
| At 1.1 times the p99 | 1.73, 1.28, 1.28. Over paused slots 1.18, 1.10, 1.09 | Neither | [A queue of system calls](what-sets-p99.md#where-the-time-goes) on shards that are 70% busy, which a step of copying lengthens. With packets received on another core it was 1.16 and 1.17. The link is not the limit: bare TCP at that pace gives 0.95 to 1.09 |
| Onto five others in 8 minutes | 6.9, 6.3, 6.3 | Met | |
| Copies add 15% there | 94%, 121%, 70% | Neither | The same queue, on five shards that send, receive and carry the load of six. [Shorter steps](what-sets-p99.md#polling-and-the-steps-of-copying) gain nothing. A `--rate` that uses all 8 minutes was not timed |
| Among 24 servers, 2.5 minutes and 1.2 times | 2.4, 2.3, 2.2, and 1.10, 1.06, 1.05 | Met, on lightly loaded shards | They have a fifth of the slice's accesses. The 1.10 is over p99 afterwards, since that before was 12 ms for a reason that we do not know |
| The rack, 100 thousand a second at 1.15 times | 97, 97, 95, and 1.65, 1.42, 1.55 | Neither | Not traced. Bare TCP at 72 thousand gives 1.06. With leases the trial build made 100 and 102 thousand |
| 95% of `--rate`, under 150,000 accesses a second | 96.3%, 95.0%, 96.0% | Met, only just | A start and end of about 0.4 s would account for 3%. Shorter drains make less |
| The same with no lull | 95.6%, 95.6%, 96.0% | Met | The load is 400 clients with four accesses in flight each, and not whole batches |
| Dependent reads, 15% slower | 33%, 30%, 45% | Neither | The median access of the rack's load rises by 40% to 49% too. It rose by 16% to 30% in 0.5.0, at three quarters of the speed, and by 3% under bare TCP. So it is the pool's copying, and not the link |
| Longest wait, 15 ms | Slice: 4 to 11, and 22 once in twelve drains. 24 servers: 2 to 6. Rack: 22 to 32 | Neither, though usually met in the slice | There it is [a frozen write](what-sets-p99.md#where-the-time-goes), which waits for a beat of 10 ms and a commit. 2% to 3% of those take over 12 ms. A shorter beat was not tried. The rack's was not traced |
| CPU for a copied page, 1.4 times bare TCP | 2.5, 2.4, 2.6 | [A limit](cost-of-a-copy.md#cold-frames) of this design | The target leaves 1.1 µs over bare TCP, which the two copies and two checksums use up by themselves. The rest of the gap, about 3 µs, is not at any limit |

**Against 0.5.0** a replacement is quicker, and its p99 no better: the medians are 754 against 763 µs in the slice, and 1,016 against 885 on the rack. Onto five others it takes three fifths of the time with a p99 that is no worse.
Among 24 servers p99 is a third lower, with or without a drain, as [the spread of heartbeats](what-sets-p99.md#options) had promised.

**Against the baseline,** eeb7d99, a replacement over loopback is 1.4 to 1.6 times as quick, but its p99 was longer in all three pairs, and far longer before the drain. The hypervisor took 4 to 11 times as much from the new code each time.
We suspect that polling draws it on a crowded host: on another, two of three runs had 1.0 and 1.3 ms. The next step is to time `busy_poll = "0s"` there, and the rule for short gaps that [was taken back](what-sets-p99.md#polling-and-the-steps-of-copying).

## Not measured

- **The baseline behind limited links.** It has no rack.
- **Other traffic** behind limited links: Zipf keys, mostly writes, small operations, bursts and two drains at once. The slice has a small hot spot that moves. [Earlier runs](figures-before-0.6.0.md#a-drain) of some missed widely.
- **The slice at 600,000 pages a shard,** and with `--offload`.
