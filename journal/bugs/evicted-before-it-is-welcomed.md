# A shard was evicted before it was welcomed (open)

**Found by** seed 251391011 of the commit "Format a line of the judge's evidence".

**How it showed.** Two shards were admitted at 3.6 s, and evicted as silent at 5.0. They got their ids only at 5.1, and had met no fault since their start.

**Cause,** by the trace alone. The welcome waited behind a long queue of small commits, and the judge counted their silence meanwhile.

**Fix.** None has been tried. A silence should count from when the welcome has left.
