# Modelling the protocol

The replication rules rested on reasoning, which had already had to be corrected twice. They were modelled from
docs/internals/protocol.md alone, without the server's code.

## What it found

Writing the rules as guards raised each of these. Spin then gave a counterexample for each, and none once the
rule was added.

| Hole | Rule added | States to the counterexample |
|---|---|---|
| A node gets a write as `incoming` of a backup move, is named a witness while paused, and is evicted without having discarded that copy. A merge brings the dropped write's record back, so a resend is told "done" for an update that is lost | `WITNESS_CHECK` | 6.0 M |
| A promoted node that only refrains from *serving* can fill a backup and be evicted within one grant. Its successor granted nothing, and serves at once | `WAIT_BEFORE_FILLED` | 0.25 M |
| An eviction is committed before the runs change, so for a moment no lineage names the remnant, and its heir frees it | `KEEPING_NAMED_REMNANT` | 23 |
| The check against the host's clock fails if both clocks stand still | An assumption in docs/reference/promises.md | 1.3 M |

The cheap check against a stopped clock holds under that assumption.

## How the searches were kept small

- A page's content is the set of writes that it took, so one comparison with the last content shown finds old
  reads and forks. No history of calls is kept.
- A crash is a node that takes no more steps, and a grant lasts until its giver has waited it out. Neither needs
  a clock or a state of its own. Clocks have their own model.
- Forgetting requests and transfers that their receiver is bound to refuse cut one search from 8.5 M states to 5.2 M.
- One model of everything was never tried: four table changes with three evictions already take 11.4 M states.
  The lease model did not finish in a minute at five ticks, and takes 3.1 M states at three.

## Wrong guesses

Six rules were expected to give a counterexample and did not. Two needed a failover after the fill to show, and
moved to a larger search. Versions ordered by epoch, and each of the three guards against late attempts, proved
redundant when removed alone.
