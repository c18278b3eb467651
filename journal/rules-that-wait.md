# Changes to the safety rules that wait for their seeds

A change to the protocol's safety rules needs 300,000 simulator seeds before it joins. These were written, modelled and tested together, and the seeds could not finish beside the other work.
They are in the history, as the second parent of the commit "Keep the new safety rules in the history", with their own journal files.

| Rule | Bugs |
|---|---|
| A keep-alive names a time on the leader's clock | `trickled-drop` |
| A welcome names the members, and an agent forgets a shard's clock when its lease there has lapsed | `evicted-server-vouches` |
| The leader refuses a fenced nonce | `fenced-before-enrolled` |
| A damaged page is mended from unfinished writes | `unfinished-write-costs-the-sound-copy` |
| A survivor with no backup has a witness, and adopts the last writes | `pause-and-crash-never-heals`, `one-copy-unreadable`, `waiting-reads-shut-out-a-shard`, `lasting-cut-of-two-stops-reads` |
| A complete view frees the retained pages that it does not list | `full-pool-pause-and-crash` |
