# A silent listener failed every new client

Found by the independent check of a7e4860. With the agent stopped, each new client failed after 10 s and blamed the directory. Any user
could get the same effect by taking the address. The message already named the agent in 0.3.0.

If the listener is neither root nor the client's own user, the client now gives it a second to prove the key, and otherwise connects
directly and says so. That costs one more handshake for each such client.

A stranger can still delay each new client by that second, and keep the agent from starting, and so from serving clients with
`require_agent`. An abstract address has no owner. Curing that needs a socket in a folder that only the agent can write, which programs of
0.2.0 would not find.

[Signed names](agent-address-can-be-taken.md) have since replaced that second, and cured the rest.
