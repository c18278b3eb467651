# A newcomer's trial

The manual had been rewritten for newcomers, and none had used it. Nor had the units ever run under systemd.

**The reader was a model,** not a person. It had not seen the project, and until the trial ended it read only the README, the guides, `--help`, the package lists, and the installed
headers, units and package scripts. It read each page whole before it began, which few people do, so this shows that the pages suffice and not that they are easy to search.

## The set-up

The `.deb` of 27ce46e5 was installed with apt in eight containers of a new Debian 12: three directory machines, four servers of 2 GiB, and one for jobs, with an agent. Each had
systemd 252 as its first process, and its own address on a bridge. They shared one kernel, and four cores of a machine whose load was up to 280, so **no time here is a benchmark.**
Their cgroups had no controllers, so `MemorySwapMax` and `CPUWeight` were not tried. A "power cut" was `systemctl poweroff` and a new boot, which empties `/run`.

The job counted the 16 million 21-mers of 200,000 made-up reads in a hash table, once in Python and once in C++, with two tasks each, as a user with only `host.toml`. Both programs were right at the first try.
The check compared a scan and a look-up of all 1,497,970 keys with a `collections.Counter` of substrings.

| Step | Result |
|---|---|
| The first deployment, as written | Worked |
| A drain of 512 MiB under `bench`: Zipf, 5,000 accesses a second, sole writer | 11 s. 0 failed, 0 wrong |
| Under the job: a drain, tasks killed and run again, `restart --all`, every task killed, a checkpoint, a drop, a restore and a rerun | Exact |
| Under the job: `stop`, and a power cut of all seven machines for 20 s | The pool and the tasks went on by themselves. Exact |
| `stop` for over a minute, and `stop --cancel` | The tasks ended with `unavailable`. Exact after a rerun |
| A sealed table saved, dropped and restored | Exact, and still read-only |
| Under `bench`: `systemctl restart` of a server and of each directory machine, and `restart --all` | 0 failed, 0 wrong |
| The same, and a reload, SIGKILL of all servers, the package installed again, the agent restarted and a server rebooted | 0 wrong. 3,266 failed, at 1,000 a second with a longest wait of 4.4 s |

## What tripped it

| Trip | Change |
|---|---|
| **The steps to discard a pool hung.** They said to kill a server and then stop it. With 3 s between the two, systemd had started it again, and the last two waited for drains that could not fit | The stop now comes before the kill. The units are disabled too, or a reboot would start them. The new steps worked with pauses of up to 6 s between them |
| `import pagepool` failed after the deployment, and no page said that the `.deb` lacks it | Both guides say so |
| "A program needs no retry loop", but a table's tasks died a minute into a stop | The guide names the timeout and the remedy |
| Nothing said how a table's checkpoint goes with its writers' positions, its readers or its seal | A section in its guide |
| `status` of a stopped pool showed every server as `down` with 0 B written, just before the power is cut | It leaves out the table |
| A drain in a stopped pool was told that it "does not fit", as "0 would hold them", and a new region to "try again" | Both are told that the pool is stopped |
| A planned restart logged "was evicted" | It logs "leaves as planned" |
| `bench --patience 60s` reported those 3,266 failures with no cause. They match the arrivals past a client's 1,024 unfinished accesses | It says how many were never sent |
| `status` listed "merges", a word that the glossary lacked | Added |
| `pagepool status` on a server does not find `/etc/pagepool/pool.toml` | The guide says that there is no default. With one, a forgotten variable would aim a command at the real pool |

These were left as they are:

- For some seconds after the power cut, `status` said that servers which it listed as `up` "cannot be heard". It passed by itself, and the guide says to wait for `--check`.
- Each `status` gives two lines of advice on bare metal, which a site of virtual machines cannot turn off.
- A table's growth logs a dozen `region_grown` events. They push out no other kind.

## The manual's length

`wc -w` over `README.md` and every `.md` under `docs` gives 63,661 for release 0.3.0, and gave 63,591 before this trial. A search for pairs of sentences with the same rare words found
few repeats, so cutting them saved only a few hundred words. The table of other systems' faults went to the fault tests' own page.
