# A silent name server stopped the directories

Trying a7e4860 as an operator showed it. With DNS names in the pool's file, the name server was silenced and etcd's leader killed. No directory
answered for 52 s, though etcd had its quorum. `HttpsClient` looked a member's name up at each connection, on the calling thread and with no deadline.

It now uses the `Resolver` that the pool's own links use, which keeps a name's last address and fetches a newer one on another thread. One serves the
whole process, and each name is looked up when its client is made. The same mistake was in servers and clients, more mildly: they first looked a standby up
when the leader had failed. Each `Endpoint` now looks up every directory at its start.

The cost: a name that has been pointed at a new machine is followed up to 5 s later. What is left: a process that starts needs the name server, etcd
looks its peers up when it dials them again, and a server that advertises a name is looked up by each peer when that first dials it.

The two tests of `SilentNameServer` show it, with a mock name server in namespaces of their own.
