# Bars against clients that come late

A takeover and a fence acted on the clients that the table listed at that moment. Two kinds of client come later and undo that: an earlier attempt that had hung before it joined, and the new client of each pickled handle.

## The rule

The table stores a `Bar` for each: the highest attempt that has taken a job's name over, the newest client id at a job's fence, and each client that was fenced by itself. A takeover checks the first.
A copy enrols with its origin's id, and is checked against the other two. Copies that are in the pool are fenced with their origin. `takeover_attempts.pml` and `copied_handles.pml` model this, each with every rule removed in turn.

## Options

| Question | Option | Verdict |
|---|---|---|
| What an attempt is compared with | The job's highest attempt, under any name | One record for each job. But a job that restarts one task with a higher number would have its other tasks fenced |
| | **The highest of that name, and of names that cover it or that it covers** | Chosen: it is the rule that held among listed clients |
| When it is recorded | Whenever a client with an attempt leaves | Every unnamed client would push a record out |
| | **At the takeover** | Chosen |
| What is stored | Names | Up to 262,144 pairs of strings, which a snapshot must copy in one turn |
| | **A 64-bit hash** | Chosen. A collision can only fence a client, which is told |
| How long | A time | A wrong clock would lift it. **A count of each kind** was chosen, so that one large job's takeovers push out no job's fence |
| How a copy learns of the fence | It asks whether its origin is still in the pool | A parent that pickles a handle and closes its client is plain use |
| | The origin checks its lease as it pickles | Tasks that were pickled before the pause would still run |
| | **The directory refuses it** | Chosen |
| How the library is told | A field in `Options` | It changes a released struct |
| | A hidden scope of the thread, exported for Python alone | Built in 78239f17. The test of the library's exports refused it, rightly |
| | **A `Context` that carries the `Ancestry`** | Chosen. It reaches a table's own client too |

## A wrong guess

The simulator's first check failed 6 of 1,350 seeds. In both that were traced, the fence came before the pool rose to level 7, where nothing can be stored. The check now needs the fenced client to have seen level 7.

## Costs and limits

- One more change in the log for each takeover with an attempt, and for each fence. A full set of bars takes some 20 MB in each directory, by count and not measured.
- Work that uses an old job's name, and counts its attempts from 1 again, gets `fenced`.
- A fence by id waits for the copies' writes, but not for their cached reads of sealed pages. Fencing one copy does not fence its origin, whose next copy joins.
- Fences and takeovers from before level 7 leave no bar.
