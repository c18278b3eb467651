# An old leader does not fence a named nbdkit (open)

**Found by** checking the code against `takeover.pml`. It has not been run.

**Cause.** An nbdkit with no name takes over a prefix, which covers every named one. A leader of 0.5.0 knows no prefixes, fences nobody for it, and answers that all is well. Refusing `writer=` below level 6 should end it.
