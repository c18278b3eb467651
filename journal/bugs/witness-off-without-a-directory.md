# With no directory, switching off a drained witness stopped a lone survivor's reads

**Found by** an independent test of [witnesses](pause-and-crash-never-heals.md). A crashed, so B read under the grants of a drained third server. The directory ended, the third was switched off as it had been called safe to, and no read succeeded.

**Cause.** Only the directory dismisses a witness. A survivor cannot, since it may be the one that is cut off.

**Fix.** A draining server is a witness only if no other server can be, A has merely stalled or has joined again, and it has not been told to stop. When any of those ends, the role is taken from it.
It is not called safe from then until B has heard.

**What failed.** The first fix never named a draining server, and counted on [the clients' word](last-server-crashes-alone.md) for the merge. An independent test showed at once what that cost:
with one client that had been killed earlier, or a reader cut off with B, a pause and a crash no longer healed.

**What cannot be fixed.** Let A have stalled, and let B and a client hear nobody else. In one history the directory and the witness are both off. In another, B and the client are cut off from them. B cannot tell the two apart, so it reads in both or in neither.
If it reads, the rest cannot take writes in the second, nor after a crash of B and that client, which looks the same to them. So one of the two must wait. We let the reads wait: that takes every directory to be down as well, and ends when one is back.
The manual states it as a limit.

**Tests.** `LoneServer.WhosePartnerHasCrashedDependsOnNoDrainedServer`, `DrainedWitness.*` and `Witness.ThatIsToldToStopMayDoSoOnly...`. `LoneSurvivor.ReadsUnderItsWitnessesGrant` holds the limit. The script that showed the bug now passes.
