# Waiting writes kept other guests from a shard's healthy pages

Found by an independent test of the unreleased 0.3.0. With no directory in mid-drain, a shard parked each write to a page that awaited its decision, for
as long as a grace. Parked writes count against their link's allowance, which all guests of a machine share, so other reads found no room.

Such a write is now refused at once as `unavailable`, and waits in its client. A write to any frozen page is parked for at most a heartbeat, since the page
may be stranded meanwhile.

The cost is that these writes are tried every 5 ms, and that a freeze of more than a heartbeat can end up to 5 ms later for them. Test:
`Slices.WritesToStrandedPagesDoNotHoldOnToTheirLinksAllowance`.
