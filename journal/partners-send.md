# A drained server's partners send its pages

## The problem

A drain onto the others gained next to nothing from a larger pool. Half of the pages are primaries, which only the drained server can send, so its one link
was the limit: in `pagepool-sim-links --tarnby 10`, copies took half of the busiest link, which is all that accesses leave them.

## The choice

A swap makes a primary a backup with no page sent, by the five steps of a move. After it the page's new primary sends the copy. So no new protocol was needed, only another order.

All figures are simulated, one run each, with links that accesses fill to a third, and the pace that searches for a capacity. Times are in ms.

| | 64 servers: one drain; two | p99 in the median ninth, over before | 5 servers |
|---|---|---|---|
| As before | 1,779; 1,035 | 1.33; 1.28 | 2,164 |
| Only partners send (commit "Let only a drained server's partners send its pages") | 340; 248 | 1.68; 1.57 | 3,223 |
| The server sends beside them (commit "Have a drained server send beside its partners") | 320; 239 | 1.86; 3.52 | 2,956 |
| Only partners, two runs each at a time | 400; 258 | 1.65; 1.40 | Not run |

We expected swapping to win everywhere, and it lost in small pools. Four partners gain a quarter more accesses each, which left their copies little more than their
floor, while the drained server's link stood empty. Three networks for each size, as time with partners alone over time before:

| Servers | 5 | 6 | 8 | 12 |
|---|---|---|---|---|
| Ratio | 1.11 to 1.49 | 0.78 to 0.98 | 0.76 to 0.83 | 0.37 to 0.65 |

So partners send everything when there are at least five, one run each at a time. A primary swaps only when its partner has nothing else left to send, so that
partners gain accesses as late as possible.

## What it costs

- More links are busy at once, for a shorter time. The tail during the drain was higher than before, as the first table shows, and its p99 over the whole of so short a drain was 0.9 ms against 0.4.
- The partners end up with all of the server's primaries, about 7% more each at 14 partners. Rebalancing evens that out only where a server is primary of under 45% of its copies.
- Each primary's run is committed to twice, once to swap and once to fill.
