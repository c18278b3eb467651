# `declare-dead` trusted a partner that had just died

**Found by** the tester of the fixes to servers and zones. One server stalled as its partner died. Before their eviction the command needed no `--yes`, and 1,280 sound pages were lost.

**Cause.** `describe_losses` trusted the listed members.

**Fix.** A member counts only if it is in touch. From level 5 the command also holds a roll call first, as a [burial](../burial.md) does.

**Test.** `LastCopies.ADeathCountsOnlyOnPartnersThatHaveAnswered`. `burial.pml` has the rule.

**Cost.** Without `--yes`, the command takes one commit longer, or four graces if a partner is down.
