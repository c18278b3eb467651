# One unavailable page blocks every fence (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Both servers of one page fail. A client then joins and is killed. Its fence prints nothing and never returns, and its successor's `take_over_name` gives `unavailable`.

**Cause.** `Term::has_reached_all` is false while any range is being merged or any evicted shard has a copy, whatever the client and whenever it joined.

**Test.** `make open-bugs BUGS=lost-pages-block-every-fence`.
