# Virtual machines on one host held both copies of a page

**Cause.** A server with no `--zone` took its kernel for its zone, and each virtual machine has a kernel of its own.

**Fix.** A new pool refuses a server that finds a hypervisor and has no `--zone`.

**Beyond software.** A guest sees the same on one host as on two, so the pool cannot check a zone. An operator must give servers that can fail together
one zone, in a pool of an earlier release too. [The design](../zones-of-virtual-machines.md) has the argument, the options and the tests.

**The challenge.** A model that had not written this could not refute it: nothing that a guest sees names its host. The default is not yet the strongest in a pool of an earlier release. There the leader is told
that a server is virtual and has no zone, and `status --check` says nothing. The one test that now sets `require_zones=false` asserts all that it did.
