# `declare-dead` trusts a partner that has just died (open)

**Found by** the tester of the fixes to servers and zones. One server stalled as its partner died. Before their eviction the command needed no `--yes`, and 1,280 sound pages were lost.

**Cause,** by reading. `describe_losses` trusts the listed members.

**A fix to try.** Hold a roll call first, as a burial does.
