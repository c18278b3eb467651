# Ctrl-C in a freed writer's flush skipped `finally` blocks

**Found by** the tester of the fixes to clients.

**Cause.** The destructor took an interruption for any other failure, and ended the program.

**Fix.** The writer stays alive, so [a clean exit](exit-in-a-with-block-drops-keys.md) still stores its keys. Python raises the handler's exception just after the destructor, by a pending call.

**Test.** It went with [a later fix](freed-writer-lets-its-task-go-on.md).

**Cost.** That writer's memory and client stay until the exit.
