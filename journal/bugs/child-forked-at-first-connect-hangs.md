# A child that is forked during the first connect hangs (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** One thread connects while another forks workers. In about one run of a hundred, a worker never returns from its connect.

**Cause.** `ForkGuard` calls `pthread_atfork` in the initializer of a local static. glibc makes that call wait for a fork that is under way, so the child is copied with the static's guard taken by a thread that it lacks. `issuers.cpp` registers its handler as the library loads, which is safe.

**Test.** `make open-bugs BUGS=child-forked-at-first-connect-hangs`.
