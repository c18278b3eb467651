# A repeated call keeps its pauses

## The problem

On [64 starved machines](where-the-time-goes.md#what-stands-in-the-way) there were 200,000 to 370,000 refusals a second beside 40,000 accesses, although [pauses grow](standing-refusals.md). A call has 100 ms by default, and the next one began afresh.
So even a refusal that stands drew ten attempts a second, and 25,600 clients with one waiting access each make 256,000. `SlowPool.CallsThatAreMadeAgainThinOutAsOneLongCallWould` counts the same ten.

Longer pauses within a call cannot help. Some calls must end without being sent.

## Where to keep the backoff

| With | Verdict |
|---|---|
| The link | Not built. A proxied client has one link for all shards. And most refusals came from healthy primaries, for the few runs whose backup was slow, so their other pages would wait too |
| The run | Not built. A proxied client knows no runs, and one damaged page would hold up its neighbours |
| **The page, for 50 ms after the call ends** | Chosen. A call's place in line is already kept in that way. It covers waits for one page, and a call that repeats none only tests whether the list is empty |

A program that drops a failed access and goes on to another page is not slowed. It sends no more than it offers.

The first repeat is never held back. A program that waits 5 s, mends something and tries once more expects that try to be sent.

The first version went on with all of the old call's pauses, and paused after any attempt without an answer. That slowed the backlog after a failover: the longest wait after a stop rose from 321 to 380 ms in `sim_failover`,
and from 569 to 1,119 in `sim_overload`, and both failed. Now earlier calls count only beyond the 300 ms that a failover takes.
The second of those had another cause too: a call that was woken, and then ended unsent, left its old pause of a second to the next.

The second version still paused after an attempt that a shard had put aside unanswered. That broke `Overload.TimeoutsAloneHoldNothingBack`, and we at first changed the test to use new pages. The test was right to stay, so the pause went.

## Figures

Simulated, with every link between servers cut, and half of the clients behind agents. Accesses have waited for over five seconds.

| | Before | Now |
|---|---|---|
| Attempts a second that reach a shard, for each waiting access | 10.0 | 1.0 |
| From the end of the cuts until no call fails | 100 ms | 200 ms |

Those refusals stand. One that does not is repeated twice a second.

**It costs** such an access up to an eighth more of a long wait, and at most 500 ms, since nobody tells it when the trouble is over. The pauses belong to the page and not to the caller,
so another thread of the same client that uses the page within those 50 ms inherits them: up to 500 ms, or a second after a refusal that stands. None of this has been measured on machines that are short of packets.

## What is left

A write that waits unanswered for a slow backup is still sent again with each call.

Any change of a client's routes wakes all its paused accesses, and an agent passes that on to each proxied client whose refusal stood. Where links keep failing, that is polling again.
