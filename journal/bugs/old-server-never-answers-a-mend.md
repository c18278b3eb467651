# In an upgrade, a mend waited for an answer that 0.2.0 never gives

**Found by** a tester of the operator's tools, in a pool of two releases.

**How it showed.** A bit flipped on a new server while its partner, still of 0.2.0, stalled for 1.5 s. The partner came back with its sound copy, but the page stayed `unavailable`, and the partner's restart waited for the repair. Killing it left the page `corrupt`.

**Cause.** Pages pass from a retained copy to its successor, so a mend asked the successor only after the retained copy had answered. Release 0.2.0 answers only merges from a retained copy.

**Fix.** Below format level 3, each repeat asks the successor too. A sound page from it is taken at once. That it lacks the page still counts only after the retained copy has answered.

**Cost.** Such a mend takes one repeat longer than between new servers.

**Test.** It went in 0.4.0 together with the fix, since no server of 0.2.0 can be in a pool any more.
