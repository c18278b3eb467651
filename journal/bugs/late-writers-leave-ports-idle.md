# Late writers leave ports idle (open)

**Found by** [putting eased tests back](../eased-tests.md). With a `head_start` of 0.4 s, `deep_writers_fill_the_ports` missed its rate in 2 pools of 29.

**Cause.** Not known.

**Fix.** None was tried. Its case tries four pools, so it does not always show.
