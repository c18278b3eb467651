# A poisoned page would end every new process

Found by reading. After an error that ECC cannot correct, the kernel keeps the page in its tmpfs, and sends SIGBUS to whoever touches it. Each new server would map the same file, and die there.

A handler now punches the page out of the file, and then lets the signal end the process. The next one finds zeros. A page's checksum shows those, and the page is mended. If they are stamps or cells, the digest
shows them, and the shard starts empty. Carrying on in the same process was rejected, since bytes would change just after their check.

Test: `PoisonedPage.LeavesTheFileAsItsProcessEnds`, which sends the signal itself. No page was really poisoned.
