# nbdkit served a region to every machine, with no key

**Found by** the independent check of 0891cfe. The guide only warned of it.

**Cause.** Without `-U` or `-i`, nbdkit listens on every address, and the plugin took every client.

**Fix.** A plugin cannot choose where nbdkit listens, so it closes a connection before the greeting unless it came by a Unix socket or from a loopback address. `other_machines=true` lifts that.
A peer whose address cannot be had is refused too.

**Limit.** A port on loopback is open to every user of the machine.

**Test.** `test_another_machine_is_served_only_if_that_is_asked_for`. IPv6 was tried once in the same way.
