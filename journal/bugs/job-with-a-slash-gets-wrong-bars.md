# A job with a slash gets wrong bars (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Job `alice/17` fills a table, which is dropped. `alice/18` then gets `no_region` from `create`. The other way round, a table of one client of `/scratch/run5` is not barred to that job.

**Cause.** `TableNames::job_of` keeps only what comes before the first slash.

**Test.** `make open-bugs BUGS=job-with-a-slash-gets-wrong-bars`.
