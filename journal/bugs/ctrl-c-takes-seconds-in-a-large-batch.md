# Ctrl-C takes seconds in a large batch (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A batch of ten million writes is interrupted. `KeyboardInterrupt` comes after several seconds, where one is promised.

**Cause.** Each write that has not started gets a permit, and is hashed and listed, before the call returns.

**Test.** `make open-bugs BUGS=ctrl-c-takes-seconds-in-a-large-batch`.
