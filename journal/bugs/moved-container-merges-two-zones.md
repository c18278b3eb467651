# A container that moved made two machines one zone

**Found by** a tester of zones, on ad3050a2. A server stopped on one machine and started on another under its old hostname. All six servers were then in one zone, `status --check` passed, and the loss of one machine lost a third of the pages.

**Cause.** A machine's default zone was named after its earliest server. The newcomer kept its id, so it renamed its new machine, and its old one kept the same name.

**Fix.** A newcomer's name comes last, and a default zone that a member on another kernel has is never taken. Two machines with one hostname are parted in the same way. `status --check` fails while one of several zones has both copies of a page without consent.

**Cost.** The second of two like-named machines gets a zone whose name ends in its boot id.

**Tests.** `Containers.*`, and `TwoMachines.GivingTheServerUpLetsCopiesShareAMachineAndFailsTheCheck`.
