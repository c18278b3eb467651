# One machine could hold both copies of a page, if its servers ran in containers

**Found by** a review of 0891cfe. The manual assumed that one machine's servers share a zone.

**Cause.** The default zone was the hostname, and each container has its own.

**Fix.** A server says as it joins which boot of which kernel it runs on, and whether its zone was chosen. The leader gives those that chose none
the zone of a server on that kernel: a chosen one if there is one, and else the earliest server's.

| Option | Why not |
|---|---|
| Name the default zone after the boot id | The name changes at each boot, `drain --zone HOSTNAME` stops working, and in a rolling upgrade an old and a new server of one machine get different zones |
| Store the boot id with the server | A stored field needs level 4, so servers that joined before `pagepool upgrade` would stay apart until their next restart |

Every server joins each new leader, so nothing but the zone need be stored. Virtual machines on one host have different boot ids, and still need `--zone`.

**Tests.** `Containers.*`, and `Zones.OneThatIsNotChosenIsThatOfTheMachinesOtherServers` with real processes.
