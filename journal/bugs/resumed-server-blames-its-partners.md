# A server that resumes blames its own pause on its partners

**Found by** a census of the fault scenarios at a7e4860, once. After a pause of 1 s a server reported stalls of all four partners.

**Cause.** `PartnerStalls` does not leave out the shard's own pauses, as a client does.

**Not changed,** since it breaks no promise. A server is sick only on the word of at least two others, in four health rounds of six, so one such report takes nobody's pages.
