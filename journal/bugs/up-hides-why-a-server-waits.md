# `up --restart` did not say why a server waited

**Found by** CI, in `test_a_job_restarts_after_two_servers_are_lost_together`, once [an empty server waits](../burial.md) for an operator. No release had it.

**Cause.** After a minute the command showed the server's last log line. Only the directory knows the reason.

**Fix.** It shows the directory's event, which names `declare-dead`. The assembler's test now takes that step, as the manual says, and still requires `lost` and a resumed job.

**Test.** `TouchedMemory.IsNamedByAStartThatRunsOutOfTime`.
