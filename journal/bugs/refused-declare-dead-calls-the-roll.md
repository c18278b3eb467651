# A refused `declare-dead` writes to the directory's log

**Found by** `BadInput.IsNamedAndChangesNothing`, before a release. `declare-dead` of an unknown server raised the table's index by one.

**Cause.** [Its new roll call](declare-dead-trusts-a-silent-partner.md), which is stored, began before the directory had seen the name.

**Fix.** A plain dry run comes first. That costs one more call.
