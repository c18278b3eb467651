# A write that never finishes can cost a page its last sound copy

**Open. Found by** the simulator's check `SoundCopies`, in 8 of 165,000 seeds. One of them was traced. It has not been shown on real processes.

**How it shows.** A bit flips in the backup's copy of version 1, and nobody has noticed. The primary applies a write, version 2, and stalls before the backup has it. The backup takes over, and the write stays in doubt.
When the old primary returns, its copy is sound but has a version that never took effect, so it is freed. The page gives `corrupt`. Nothing had crashed, and no answer is wrong.

**Cause.** A primary writes in place before its backup has the write. From then on the only copy of version 1 is the backup's.

**To try.** If the program runs the write again, a whole page is healed anyway. Otherwise the primary would have to keep the old bytes until the backup has answered, and a mend would have to ask for them.
Taking up version 2 instead is safe only while that write is still in doubt for its client. Either changes the safety rules.

**The check** now tells a last sound copy that was overwritten from one that was freed, and lets only the first pass. That exception must go with the bug.
A second reader found it too wide: any newer copy on any shard excuses that version, so a sound copy that is wrongly freed beside one goes unseen. It should need the newer version on the shard that had the sound one.
