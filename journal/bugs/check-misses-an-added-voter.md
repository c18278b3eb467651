# The check did not count a voter that the leader's file lacked

**Found by** a tester of the operator's tools.

**How it showed.** A fourth etcd member joined and failed before the files were copied out. The check saw three of three, and the next machine that was taken down cost the quorum.

**Cause.** The survey counted the entries of the leader's file.

**Fix.** It also lists the voters that any member in a quorum names, and asks each.

**Cost.** One more request to each member in a survey.

**Test.** `Check.CountsAVoterThatTheLeadersFileLacks`.
