# Fencing an nbdkit by its process fenced only its reader

**Found by** the tester of the clients and connectors.

**Cause.** The reader had the usual name, `HOST:PID`, and was the only row of `pagepool hosts` that named the process. The fence said that no write of it could land, and the nbdkit went on writing.

**Fix.** The reader is `HOST:PID:reads-only`, and the manual says which client to fence.

**Test.** `test_only_a_client_that_says_it_reads_has_the_name_of_the_process`.
