# A member could give up its disk for an etcd that cannot serve it

**Found by** a review of 0891cfe, by reading. etcd's gateway dials its own socket as `unix://client:0`, which the gRPC in etcd's own builds of 3.4.28 to 3.4.45 refuses. Such an etcd answers its peers, and that was all that the guard's trial asked.

**Fix.** The trial reads a key through the gateway. From 3.4.28 on it comes before any start, since it depends on the build and not on the number. Releases below 3.4.22 and 3.5.6, the oldest that etcd's makers recommend, are refused.

Those builds are thus refused, and not made to work: 3.4 takes a socket's name only as a host and a port, and that gRPC takes one only with no host.

**Not tested** with such a build, or with 3.6, which stays refused. Debian 12 has 3.4.23, and the newest that conda-forge offered was 3.4.16.

**Test.** `MemberGuard.AMemberKeepsItsIdentityIfEtcdsGatewayWouldNotWork`, with 3.4.23 and its gateway turned off.
