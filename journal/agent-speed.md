# The agent's speed

## The problem

Through an agent, 64 processes got 0.33 of the direct rate with 16 accesses in flight each (*deep*), and 0.19 with one (*lone*). The targets were 1.2 and 1.0, with half of
direct's server CPU. Guests that poll, and four threads that each serve a share of the processes, brought that to about 0.5 and 0.4. [Performance](figures-before-0.6.0.md#the-agent) has where it stands.

All figures are from virtual machines of 32 cores, over loopback, in windows of about a second. Unless a table says otherwise, 16 shards have their own cores and the agent and 64 guests share 14.
The machines differ: one thread relayed 35,000 lone accesses a second on one, and 150,000 to 190,000 on another. So compare only within a table.

## The roofline

From profiles of the agent on the quicker machine, and its sockets' counts of packets:

| The agent pays | µs |
|---|---|
| For an exchange of packets with a shard. Loopback makes the sender do the receiver's TCP too | 4 to 6 |
| For an access: 0.45 in the state machine, 0.25 for two copies of the page, and 0.3 for the kernel's copy | 1.0 |
| To wake a guest that sleeps | 2 to 6 |

A direct client pays the first too, but on all 14 cores: it makes about 560,000 lone accesses a second, and 1,250,000 deep. Lone accesses hardly share packets (0.85 packets for each), so they cost the agent 8 µs,
and matching direct takes 4.5 full cores and no wake-ups. Deep ones go seven to a packet and cost 2 to 3 µs, so 1.2 times direct takes 3 to 4.5 cores. **So the agent must get whole cores, and guests must not sleep.** It had 2.7 of its four, and woke a guest for 0.5 to 1.5 of the lone accesses.

## Why guests slept, and the agent starved

The two fed each other. Linux takes a byte on a Unix socket as a hint that its sender is about to sleep, so it woke guests on the agent's core. There a guest's `sched_yield` lost it a whole time slice.
After two of those it slept for a hundred times as long, was woken on the agent's core again, and cost the agent a wake-up for each answer. As a control, guests that never gave up polling took 48 processes from 348,000 lone
accesses a second to 468,000, and from 1,074,000 deep to 1,794,000. But beside threads that compute, such guests get a sixteenth.

| Thousands a second, with the agent at nice -10: three runs in turn, on a machine whose hypervisor took 3 to 6% | Lone | Deep |
|---|---|---|
| Direct | 255, 249, 193 | 772, 657, 791 |
| Before | 107, 67, 74 | 364, 303, 356 |
| Only an eventfd to wake guests, which carries no hint | 73, 112, 117 | 553, 429, 564 |
| Only rests from polling that start short and double | 62, 139, 151 | 378, 353, 446 |
| **Both, as built** | 164, 154, 197 | 772, 484, 758 |
| Both, and such rests for the agent's threads too | 156, 208, 185 | 793, 536, 744 |
| That, with no priority | 105, 61, 83 | 329, 308, 374 |
| That, on four cores of its own | 274, 133, 285 | 697, 797, 915 |

On a quiet machine the gain was less: from 239, 309, 292 to 425, 360, 386 lone, and from 726, 1,139, 1,046 to 1,316, 1,177, 1,251 deep.

A guest shares its eventfd's flags and count, so it could make the agent's `write` block. The agent therefore *reads* from a semaphore of 2^63, and the guest watches for room.

| Also tried | Result |
|---|---|
| A guest polls for 0.4 ms, not 3.2 | It once looked 35% better. In turn, on 12 cores: 238, 184, 172 against 184, 208, 205 lone, and 803, 1,006, 838 against 835, 840, 797 deep. It makes guests sleep more, so the long limit stays |
| The agent polls for 20 µs before it yields; a guest calls `epoll_wait` at every eighth look | No gain that repeated |
| A guest puts up with 30 to 300 ms of rivals before it rests; other thresholds for a rival | None clearly better, and patience costs that long beside threads that compute |
| The agent holds a link's packets for 30 to 300 µs | A busy agent's round is already that long. Packets for each deep access fell from 0.13 to 0.10 at most, and rate and server CPU stayed |
| A time slice of 100 µs for the agent, which needs no privilege | One run: 7% worse lone, 22% better deep, and a third worse lone beside threads that compute |
| Writing answers straight into the ring | Not built. Both of the agent's copies together are 7 to 10% of its time, and the dearer one stays |
| Keeping a guest's batch together when its thread is short of CPU | Not built. Writes to the ring are under 1% of a guest's time, and the agent packs whatever it finds there |

## How to share the work among threads

Threads that each serve some processes make emptier packets and more sockets than threads that each serve some shards would. Two things were built to see what that costs.

- **Carriers** (b6a1da0): one state machine with one link to each shard, and threads that each make the system calls for a share of the links.
- **The ceiling** of any split by shards: four agents of one thread, whose guests use only the pages of one server each (`bench --watch s0 --focus 1`). Nothing crosses between threads, as it must in a real design.

| Thousands a second, one run each, on cores of their own or at nice -10 | Lone | Deep | 10 processes, deep |
|---|---|---|---|
| Direct | 602 | 1,322 | 1,096 |
| Four threads, by processes | 487 | 1,467 | 637 |
| Six | 624 | 1,904 | |
| The state machine and three carriers | 482 | 1,155 | 797 |
| And four | 605 | 1,014 | |
| The ceiling, with four | 623 | 2,133 | 1,207 with 8, and 1,614 with 12 |

**Threads by processes stay.** Carriers match them for lone accesses with a quarter of the sockets, and win with ten processes. But their one state machine copies every page from another core, so deep accesses stop at 0.87 of direct however many there
are. They also need more of the scheduler: on shared cores they fell to 255 to 284 deep, and 127 to 437 lone.

The ceiling is real: four threads there do what takes six, and only it comes near the target with a core for each guest. A design that reaches it must let an answer go from its socket to its guest on one thread.
Either each guest has a ring to every thread and chooses by the page, and then it needs every layout, and its confirmations can overtake its writes. Or any thread may write to any guest's ring, and leases, mappings and
allowances are shared between threads, outside what the simulator checks. Neither is built. One state machine under a lock is no way there: it would be held for a fifth of four threads' time before any cache miss.

## Server CPU

A shard saves only where accesses share a packet. With 12 shards that do not poll, and 48 processes, deep accesses cost 0.75 of direct's CPU with four threads, 0.58 with one, and 0.52 at the ceiling. What is left is each page's copy, and replication.
Lone ones cost 0.85, 0.94 and 0.72. So no split of the work reaches 0.5 there.

## Measured again

For 0.4.0, with four threads at nice -10 and windows of 1.2 s. The 32 cores waited 256, 130 and 16 s for the hypervisor, so only the last run means much.

| | Direct, thousands a second | Through the agent, over that |
|---|---|---|
| 8 processes, lone | 82, 29, 75 | 0.35, 1.21, 1.64 |
| Deep | 589, 151, 600 | 0.43, 2.24, 0.55 |
| 64 processes, lone | 124, 90, 309 | 1.20, 0.79, 0.71 |
| Deep | 224, 680, 775 | 2.60, 0.81, 0.87 |

Matching direct links in every shape needs the split by shards above. Using threads only as the load asks needs a guest to change threads while its writes are under way. Both change the protocol, and neither is built.

## The default

**One thread.** Each thread that gets over 5,000 requests a second polls on a core of its own, so a Tarnby machine's 37,500 kept all four busy. In a trial at that rate three threads took 2.80 cores with a median read of 159 µs,
and one took 1.00 with 126 µs. Over 400 machines one thread saves 1,200 cores and three quarters of the sockets. The cost falls on a machine that needs over about 100,000 blocking calls a second: it must now ask for more.
A model that had not written the change found `ThereIsOneByDefault` as strict as the test that it replaced, given more than four cores.

### The earlier default

One thread for every four cores, and at most four. Those relay over 1,000,000 deep accesses a second, which is more than a link of 25 Gbit/s carries, and ten times a Tarnby machine's load in blocking calls. One thread was just that load on the slower machine.
More would add sockets to every server for rates that only loopback allows. Starting threads as load grows would be better, but a job connects before it loads, and a guest cannot change threads without a break.

## Wrong guesses

- **A guest may poll whenever it waits.** A program that paces itself then polled through its idle time too. It now polls only while an answer is due.
- **Empty packets were the main loss.** Wake-ups and lost cores were as large.
- **25,600 guests can be judged on one machine.** 400 agents and 400 programs fill their cores, so their tail is the wait for a core. One more machine now has cores of its own.
  With 150 machines on four full cores, the crowd's p99 was 92 and 96 ms before these changes, and 36, 70, 83, 1,032 and 1,963 ms after. What set off the two backlogs was not traced.
