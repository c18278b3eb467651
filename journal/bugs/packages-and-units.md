# Four faults in the packages and units

**Found by** a review of 0891cfe, by reading.

| Fault | Fix | Test |
|---|---|---|
| systemd forces a reboot after 30 minutes, even in mid-drain | A generator lifts the limit on machines that have a server's options. A plain drop-in would have changed every client's machine too | `test_only_a_servers_machine_lets_a_reboot_take_any_time` |
| `MemorySwapMax` does nothing under version 1 of cgroups | A server locks its pages as it touches them, and its unit allows that. Those of an earlier process are locked once they are used or scrubbed | `MemoryFile.ItsPagesAreLockedIntoMemory` |
| An upgrade left systemd with the old units | The packages run `systemctl daemon-reload` | `test_the_package_makes_the_user_of_its_units` |
| The RPM did not say that it provides the library | It names the library and its symbols' version | `tests/portable` |

**Cost.** A reboot now waits for as long as a drain is blocked.

**Not tested** under a running systemd, or on a machine that swaps.
