# A guest's batch over 200 grown regions never succeeded

**Found by** a tester of growth, with no fault. Another client grew 200 regions that a guest had open. A batch that read a new page of each gave `unavailable`, as did every rerun.

**Cause.** The client asked for all 200 sizes at once. An agent closes the channel of a guest that has 128 questions unanswered. The guest enrolled again, and repeated them all.

**Fix.** A client has at most 32 questions about sizes under way, beside its 64 about pages. Raising the agent's bound would only have moved the failure, and would not help under an older agent.

**Test.** `PastTheEnd.ManyRegionsAreAskedAboutAFewAtATime`.

**Cost.** The first access to the new pages of many regions takes one pause for each 32 of them.
