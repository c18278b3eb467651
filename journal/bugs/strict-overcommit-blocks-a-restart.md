# Under strict overcommit a filled server could not start again

Found by reading. With `vm.overcommit_memory = 2` the pages in a tmpfs count against the limit, and `check_address_space` asked for the server's whole size on top of them.

It now maps the whole size without access, for `ulimit -v`, and makes writable only what the server's files do not hold yet.

Test: `AddressSpace.MemoryThatAnEarlierProcessLeftIsNotAskedForAgain`. It uses `ulimit -d` in place of the kernel's setting, which has not been tried.
