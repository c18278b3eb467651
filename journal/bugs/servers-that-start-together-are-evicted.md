# Servers that started together were evicted

**Found by** a trial of a7e4860 under outages. 17 servers on links of 50 Mbit/s were evicted 18 to 22 times.

**Cause.** Their link trials made partners of servers that shared no page.

**Fix.** It was made in the work for 0.3.0, by [one judge](../one-judge.md).

**Test.** The scenario `servers_start_together`.
