# A port says that it is full

This goes on from [overload at the ports](overload-at-the-ports.md), which describes the bed.

**Problem.** Only agents had a window for each server, and it took every delay for a queue of its own making.

| On the bed, with a surge of 16,000 a second, on a busy machine | Served | Evicted |
|---|---|---|
| 64 agents | 9,860 | 0 |
| 64 clients with no agent | **153**, and none after the surge | 17 |

An agent behind a download on its own link failed most of its reads. And in the simulator's story with jitter, seed 9, a window that believed every delay halved the peak.

**Chosen.** Every client has the window, in `AttemptRoom` and `Routes::line_for`. The server says in each answer whether its heartbeats to all partners are late, and only then does a delay cut the window.
Attempts that wait for the same two shards leave together.

## What the server says

Seed 9 has 16 ms of jitter and a peak of 14,318. Seed 15 has two slow ports and calls of 100 ms, and served 69% of its reckoned peak before. It must serve 61%.

| A heartbeat is quick within 10 ms of | Timeouts at a silent server | Seed 9, peak | Seed 15 |
|---|---|---|---|
| The least round trip, which rises by 10 ms a second | Count only if it last said "queue" | 10,472, and fails | 8% |
| Three times that | The same | 14,534 | 3% |
| Three times that | Count | | 57% |
| Nothing: 10 ms in all | Count only if it last said "queue" | 7,146, and fails | |
| The mean while there has been no queue | The same | 14,534 | 6% |
| The same | Count against the more silent of the two servers, and spare the other | 14,310 | 55% |
| The same | Count against both, whatever they say | 14,310 | 67% |
| **The same** | **Count against both, and the more silent is taken to have a queue** | **14,300** | **67%** |

The first guess was that the server's word would make the client's rules needless. It replaced none:

- A baseline that rises by itself also rises under the queue that the windows allow, and then lets more in.
- The word of a port that overflows comes late or never, so silence must count.
- Without the allowance for a delay that all servers have, seed 9's p99 was still a fifth longer after the load.
- Timeouts that count whatever the server says broke `Overload.TimeoutsAloneHoldNothingBack`. So a limit that only silence brought ends with the server's next word.

Cutting at one slow attempt, in place of three, gained under a point in seed 15.

## Three other causes

| What showed | Cause | Rule |
|---|---|---|
| With the window, direct clients still collapsed the bed: 224 a second | Each shard passed their confirmations on to 16 partners, five times a second. That was 2,000 packets a second at each port | A client that reaches all shards says that it tells them itself. The next run served 10,032, on less crowded cores |
| Seed 15 failed 5 s after the load | A burst at a slow port brought 45 second copies of reads, each with a grant from that port | None is sent early where the window is limited for a queue. p99 fell from 49 to 17 ms, but any change gives that seed another course |
| Reads of healthy pages failed beside a stalled server | [Not the window at all](bugs/stalled-server-shuts-healthy-pages.md) | |

The first rule was taken out again when confirmations came to be passed on only twice in a lease. That was wrong: seed 16's p99 after the load was then 40 ms in place of 7, probably because they come in bursts.

## Trains

A port that counts packets carries more if accesses share them, and under overload hundreds wait in each agent. A shard has many partners there, so a train has only about 1.3 attempts on average.

Single runs on ten cores of a quiet machine, before the other savings of packets:

| | Served of 16,000 | Packets for each |
|---|---|---|
| No trains | 8,965, 9,455 | 13.7, 13.1 |
| Trains of up to eight | 11,526, 11,502, 9,625 | 10.9, 10.9, 12.7 |
| The same, with three other variants of the rules | 11,370, 8,573, 7,653 | 11.0, 14.1, 15.9 |

So trains gain a fifth in the good runs. In the others something else filled the ports, which was not traced.

## The shards' allowances stay

They were switched off in the simulator, to see whether the windows had made them needless. Where a shard's core is the limit, seed 1, the pool then served **nothing** of its peak, and did not recover:
a busy shard's heartbeats are on time. Behind a slow link, seed 3, the windows alone kept 106%, and one hot page, seed 4, was as before. Seed 2 stopped at the simulator's bound on one turn's work.

## Figures

With the savings in heartbeats, renewals and acknowledgements too. Single runs on ten cores of a busy machine. No answer was wrong, and nobody was evicted.

| Load | Served | Packets for each | p99, 5 s after | Target |
|---|---|---|---|---|
| 16,000 through agents, calls of 3 s | 14,782 | 8.4 | 2.0 ms | 13,500 |
| 16,000 with no agent | 14,275 | 8.6 | 3.8 ms | 13,500 |
| 15,000 through agents, calls of 100 ms | **9,852** | 12.6 | 3.8 ms | 90% of the peak: 13,300 |

**A healthy pool pays nothing that shows.** Four servers of four shards over loopback, on a quiet machine of 32 cores, in thousands a second. Each cell has three runs of 1.5 s.

| | 0.6.0 | Without these changes | With them |
|---|---|---|---|
| 20 direct clients read batches of 256 | 2,463, 2,383, 2,428 | 2,594, 2,413, 2,274 | 2,388, 2,672, 1,822\* |
| They write them | 1,055, 1,010, 1,016 | 995, 1,060, 1,043 | 1,065, 1,014, 996\* |
| 400 direct clients, one access each | 524, 547, 494 | 516, 505, 477 | 524, 517, 466\* |
| One adds, in batches of 65,536 | 1,370, 1,468, 1,285 | 1,295, 1,163, 1,252 | 1,300, 1,214, 1,085\* |
| Six read batches through one agent of four threads | 324, 329, 342 | 362, 304, 346 | 299, 316, 313 |
| They write them | 327, 265, 260 | 263, 288, 254 | 262, 318, 281 |
| 400 through the agent | 119, 128, 132 | 139, 127, 139 | 136, 141, 125 |
| One adds through it | 973, 1,091, 1,015 | 1,021, 1,048, 1,058 | 1,100, 940, 998 |

\* The hypervisor took three times as much from that run. Reads through the agent are 5% below 0.6.0's and direct additions 11%, each outside its range, but both within that of the middle column.

## Short calls miss their target

The clients' four cores are full: 64 agents take 2.7 and the 16 programs 1.2. With calls of 3 s they already take 3.3, so there is no room for retries.
The pool serves 12,200 a second for the first three seconds, and falls as the backlog grows to 105,000 calls a second. Answers then come after their calls have ended, which the 12.6 packets for each access show.

A backlog that is served oldest first makes every access wait, and so repeat its call every 50 ms. These were tried before the savings of packets, when the same load gave 4,625:

| | Served of 15,000 |
|---|---|
| The rules above | 4,396, 4,102, 3,968 |
| No trains | 4,622, 4,821 |
| The server always says "queue" | 4,729 |
| A repeated call stays out of the agent's line for twice its wait so far, up to 500 ms, and keeps its turn for 600 ms | 4,245 |
| The same with no turn kept, and a target of 10 ms | 5,029 |

None helped, since the cores stayed full at 125,000 calls a second, so none was kept. They have not been tried now that the backlog is smaller, nor with a core for each agent.
Serving the newest first would keep the backlog small, but starve the oldest accesses of a program that waits for all. The default timeout stays, because it is what bounds a wait for a page that moves.

## What is left

- A foreign queue at a *server's* port still narrows the windows for a minute, and now those of direct clients too.
- A client that waits for one page still asks twice a second. A refusal that stands is also repeated once a second, so announcing more of them would save one packet in two.
