# After a lapse, `submit` parted writes that went as one

**Found by** the tester of [the fix that caused it](rerun-lands-an-omitted-write.md).

**How it showed.** Four threads gave all their failures to `submit`, and passed the rest. 23 to 512 additions stayed `in_doubt` and were not `resolvable`. No answer was wrong.

**Cause.** Such writes are sent only by a call that has them all, and only the part that `submit` took was counted.

**Fix.** The next `max_in_flight` requests count too. It costs a call with reruns one pass over those.

**Test.** `CutReruns.TheFirstPartRunsAgainThoseOfTheRestThatAreUnchanged`, which covers the lineup and not `submit` itself.
