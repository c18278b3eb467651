# Virtual machines on one host held both copies of a page

**Cause.** A server with no `--zone` took its kernel for its zone, and each virtual machine has a kernel of its own.

**Fix.** A new pool refuses a server that finds a hypervisor and has no `--zone`.

**Beyond software.** A guest sees the same on one host as on two, so the pool cannot check a zone. An operator must give servers that can fail together
one zone, in a pool of an earlier release too. [The design](../zones-of-virtual-machines.md) has the argument, the options and the tests.
