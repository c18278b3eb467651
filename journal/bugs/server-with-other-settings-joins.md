# A server with other leases or another host key joined in silence

**Found by** trying a7e4860 as an operator. One with another host key took pages that no client could read.

**Cause.** Each process went by its own file.

**Fix.** It was made in the work for 0.3.0. The directory [keeps the settings](../pool-settings.md), and refuses a server whose host key, leases or drift conflict with the pool's.

**Cost.** Editing those settings in a file changes nothing.

**Test.** `AServerWithAnotherFile.IsRefusedIfThatIsUnsafe`.
