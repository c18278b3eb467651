# When a stop may end

A [second power cut](bugs/second-power-cut-ends-the-stop.md) showed that "every server has been back" is not "every server is back".

| Option | Verdict |
|---|---|
| All have been heard since the last one arrived | Fails in a model: machines that take turns pass it |
| All have been heard since the last new process | Fails: a late `Join` speaks for a machine that is off |
| Keep parked files longer | Once a later id has runs, they count as old memory |
| A numbered question and answer | Sound, but a new message that servers of 0.4.0 cannot answer |
| Count only links that were opened after the last new process was heard | Chosen. Whoever completes a handshake is running, so no field is new. It holds in 2.3 million states of `stop_call.pml` |

The stored steps stay, since a new leader must know who has parked, and `status` shows them. They are needed for the end, and no longer enough.

`declare-dead` must begin the call again too: without that, the model ends the stop on answers that are long out of date.

The digest is not checked before parking. The shards that start after it check the same memory anyway, and each `Join` says what its shard recovered, so the directory goes by that.
