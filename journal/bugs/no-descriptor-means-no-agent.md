# A process that was short of descriptors said that its agent was not running

**Found by** `test_a_lack_of_descriptors_is_named_wherever_connecting_meets_it`, after the agent's [plain address had gone](../dropping-level-2.md).

**Cause.** Listing the machine's sockets takes a descriptor, and a listing that failed counted as empty. The dial of the plain address had come next, and had named the real cause.

**Fix.** A listing that fails for want of descriptors or memory is a fault of this machine, and never means that no agent is there.
