# A large job that was suspended could not resume

**Found by** a new user's trial of a7e4860. Of 6,000 clients that were stopped past `host_retirement`, 1,600 to 1,900 were fenced for good.

**Cause.** The pool remembered 4,096 clients that had timed out.

**Fix.** It was made in the work for 0.3.0, and the pool remembers 131,072. [On real processes](../agent-at-scale.md#on-real-processes) all 6,000 then came back.

**Test.** `Crowd.AllButTheFirstToTimeOutComeBackAndAreFencedTogether`.
