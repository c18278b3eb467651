# A crash just after a drain withholds a page (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** In a pool of two, the new server is lost just as a `replace` ends under writes. A page then gives `unavailable`, though its replica is sound and in service.

**Cause.** The survivor has not heard that the drained server's last write finished. `Backup::unfinished_in` gives an id only to the last primary's writes, so this one is never [adopted](one-copy-unreadable.md). And an empty, draining server is not made a backup again.

**Test.** `make open-bugs BUGS=crash-after-a-drain-withholds-pages`.
