# A local user could take the agent's address

Found by reading, in the independent check of a7e4860. An abstract address has no owner. A user who took it while the agent was away kept
the agent from starting, cost its guests their leases, and delayed each new client by a second. The same held for the name of the agent's
state file in `/dev/shm`.

The agent now also listens under a name that is a signature, with the host key, of the address and of the socket's inode and cookie. Nobody
can guess it, and a copy on another socket does not verify. Each dial asks the kernel for the listening sockets and picks that one. The plain
address is used only if root or the client's own user listens there. The second's wait for a proof is gone. If the state file cannot be written
under its usual name, it gets a random one, which the next agent finds by its owner.

Rejected: a socket in `/run` needs root to set up, and is not seen by a container that shares only the network. A name made from the key alone
shows in `/proc/net/unix`, and can be taken at the next restart.

Costs: a netlink query for each new client and each dial of an agent. A new program passes over an agent of 0.2.0 that runs as another user, so agents are
restarted first, as the manual has always said. So does a program that may not use netlink, with any agent of another user. Programs of 0.2.0
know only the plain address, and can still be kept from their agent.

Tests: `Daemon.GuestsGoOnThoughTheAddressAndTheStateFilesNameAreTakenInARestart`, and in `LocalStrangers`,
`ASilentListenerOfAnotherUserHoldsUpNeitherClientsNorAnAgent` and `ASignedNameCountsOnlyOnItsOwnSocketForItsOwnAddressAndKeys`.
