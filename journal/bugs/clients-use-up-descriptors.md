# Clients took the descriptors that a repair needed

Found by the independent check of a7e4860. With more clients than descriptors, each one that a server freed went to a waiting client. After
one crash the servers could not dial each other, and 1,600 of 4,096 pages still had one copy after 25 s.

The highest quarter of a process's descriptors, or more for a server with many shards, is now kept for servers, directories and operators. A
client whose socket has such a number is refused once it has proved its role. Few connections that have proved nothing may wait there. The
kernel gives out the lowest free number, so this needs no count across threads, and follows a limit that is changed. Directories have the same rule.

The cost is that a limit holds up to a quarter fewer clients, and a very low one half. Test:
`Links.ClientsLeaveTheLastDescriptorsToServersAndOperators`.
