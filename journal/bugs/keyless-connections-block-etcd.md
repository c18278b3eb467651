# Idle connections with no key used up etcd's descriptors

The independent check of a7e4860 found it. With a limit of 2,048 descriptors, 2,200 connections that sent nothing left etcd unable to accept
another, and a restarted directory never led. The guard's own port had limits, but it then gave both ports to etcd, which has neither a deadline
for a handshake nor a bound on their number.

etcd now listens only on Unix sockets in a folder that is its owner's alone. `EtcdFront` holds the ports, ends TLS, and joins each proved
connection to such a socket. It shares `OpenPort`, and so its rule for whom to drop, with the HTTP server. A learner and the check of a disk
get a front too, on a thread of the guard. A voter's front is a child process, so that the unit's signals and exit code stay etcd's own. Each
dies with the other: the front by its parent-death signal, and etcd by a pipe whose closing sends it SIGKILL.

The cost: one more process for each member, one more hop on its machine for each message to it, and `etcd_data` must be on a file system that can
hold sockets. Nothing changes on the wire, so members of both kinds form one cluster.

`Front.ConnectionsWithNoKeyAreFewAndShortAndNeverReachEtcd` shows it.
