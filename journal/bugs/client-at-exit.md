# A global client crashed at exit

**Found by** the independent check of a7e4860. The program died of SIGSEGV if a link opened as it exited. A child that was forked during a first connect hung.

**Cause.** A handshake used OpenSSL's `HMAC`, which looks its algorithm up in global state. OpenSSL frees that at exit, and guards it with locks that a child may inherit held.

**Fix.** The handshake and the checkpoint's plan use OpenSSL's plain SHA-256 functions, which have no such state. They are deprecated, but in every 3.x.
`OPENSSL_INIT_NO_ATEXIT` was not enough: it does nothing if the program used OpenSSL first, and leaves the locks. The bytes on the wire are the same.

A third fault was reported with these: see [ninth-client-shares-a-context](ninth-client-shares-a-context.md).

**Test.** `Survival.ALinkOpensAndASaveRunsAfterOpenSslHasEndedAsItDoesAtExit`, and `Sha256.TheHmacIsOpenSsls`. The hang after `fork` has no test of its own.
