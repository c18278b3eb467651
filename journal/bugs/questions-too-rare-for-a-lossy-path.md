# A server that lost its clients' packets was sometimes not found sick

**Found by** the simulator in CI, in about one trial of sickness in a thousand: "s2 ails, and keeps its pages".

**Cause, by reading.** [The first cure of the collapse](../overload-at-the-ports.md) let a client ask each server about a stall only once in a health round. With two client machines both must meet a stall in four rounds of six.

**Fix.** A client asks one question at a time, and waits for the next round only if that server has a standing queue.

**Tests.** `Stalls.AShardThatAnswersPromptlyAndThenStallsInTheSameRoundHas`. The seed that failed passes, but any change redraws a seed, so that shows little.
