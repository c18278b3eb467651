# A stored handle names another region (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** A program keeps a `pagepool_region` in a file. After a restore, another region gets that id, and the handle reads it with `ok`. The case makes regions until the id comes round, so it shows the harm and not the odds.

**Cause.** `next_region_id` skips at most 65,535 ids in a new term, and a request carries only the id. [The guard](region-handle-after-etcd-restore.md) knows only the ids that its own process has opened. Wider ids would end it.

**Test.** `make open-bugs BUGS=stored-region-id-names-another-region`.
