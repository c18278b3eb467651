# Two flipped bits keep a memory file's digest

**Found by** the tester of the core. A chosen key bit was flipped in each of two stamps of a killed server's file, and its partner's machine was lost. Both pages read as zeros with `ok`, in 3 of 3 runs. A pair that does not cancel gives `unavailable`.

**Cause.** `digest_of_words` hashes key and epoch by one folded product. Stamps share the epoch, so opposite flips can cancel: 10 to 175 pairs did among 114,000 flips of low key bits. `check_digest` believes a matching digest.

**Fix.** The file has a [parity](../parity.md) that depends on where each stamp is. Such a pair is found and undone.

**Tests.** `LeftMemory.GetsOverTwoFlipsThatKeepTheDigest`, `LeftMemory.IsNotUsedIfMoreDamageKeepsTheDigest`, and the planted bug `memory-without-parity`.

**Left.** A file that 0.4.0 wrote last has [no parity](old-memory-has-no-parity.md), at that one start.
