# One bad offset blocked the rest of its page

**Found by** a tester of the Python interface. Every later access of the call to that page gave `retry`, in every `retry()`.

**Cause.** A malformed request held its page back like one that may yet succeed.

**Fix.** It holds nothing back and gets no permit. One whose only fault is its timeout still does, since mending that leaves it the same request.

**Test.** `PartedFailures.ARequestThatIsMalformedHoldsNoneBack`.
