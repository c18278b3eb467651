# A server offered memory that it could not map

The independent check of a7e4860 found it. Servers of 128 MiB under a `ulimit -v` of 900 MiB joined the pool, failed every write, and
evicted each other. Addresses for pages were mapped a gibibyte at a time, when they were first needed, and nothing checked that they could be.

A server now maps the addresses for all of its pages before it joins. First it makes a trial mapping of all that it needs, with the stacks
and heaps of its threads, and exits with 2 and the figure if that fails. Asking the kernel covers `ulimit -v`, `ulimit -d` and
`vm.overcommit_memory = 2` by one rule.

It costs nothing in memory, since a mapping that is not touched takes none. A server under such a limit that never filled up may now be refused.

`Initialized.AServerRefusesMemoryThatItMayNotMap` shows it.
