# A client that was fenced before it had heard its id joined again (open)

**Found by** the tester of the core, following a lead. The directory's answer to a new client was lost. `pagepool fence` found the client by name and returned. The same constructor then dialled again, got a new id, and wrote.

**Cause.** A client with no id is known only by its nonce, and a fence forgot that.

**Why it is open.** [Its fix](../rules-that-wait.md) is written, and has yet to pass its simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
