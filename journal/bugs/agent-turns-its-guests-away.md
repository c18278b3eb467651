# An agent turned away guests that it already had

Found by an independent tester of the unreleased 0.3.0. An agent's limit on guests falls as servers are added. Every guest enrols again
with a new leader, and was then held against that limit like a newcomer. Some got `denied`, and later timed out.

Only a client with no id is now held against it, and guests that have yet to enrol again count as taking their places. So an agent can have
more guests than its present limit. Test: `TakingGuests.AGuestKeepsItsPlaceThoughTheLimitHasFallen`.
