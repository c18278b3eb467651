# When a stop ends

The end of a stop frees the disks. It must not come before the power cut, and the pool had one sign of that: every server had read its file back. A restart of each unit gave the same sign.

| Option | Verdict |
|---|---|
| Go on only at an operator's order | The only one that is whole. But the manual promises that the pool comes back by itself, often with nobody there, and running programs and scripts count on that |
| Keep the files until a page is written | Going on gives each shard a new id, and the files are then old memory. The leader would have to take back a reconciliation |
| Store the kernel's boot id in the file | It tells a restart from a reboot, but not a reboot from a cut |
| Free the memory on SIGTERM, and leave only its mark | Written first. A second restart during the minutes of reading back lost the mark, and mending that took three more cases |
| Keep the memory on SIGTERM | Chosen. It is one line, the next process has nothing to read, and the power frees the memory soon enough |
| Count a server as parked if a parked one outlasts its start | Chosen too, for reboots in turn. After a real cut no parked server is left to call |

The second rule stores the early process's id in the server's record, in a field that only restarts used. So it needs no message, and outlasts a leader.

The simulator refuted its first two forms.

1. A server that came back from the cut with stale memory was told to park, and then held all the others. So only a server that parked for the stop's own errand counts.
2. That was judged by the errands' numbers, but each server's was one higher than the last, and reboots in that order ended the stop: 4 seeds of 200. A stop now gives all its servers one number.

## What remains

If all servers lose their memory at once, each finds just what it would after the cut: a new boot, no memory, its file, and no parked server. The directories may have run throughout in either case, on a battery.
No rule can go on by itself in one and wait in the other. So an operator who reboots every machine must run `stop` again.
Reboots that follow each other within `takeover`, in which no parked server calls, look the same.

A tester found one more by reading, which can be fixed. Once every machine has been rebooted in turn, each server counts as parked only by its process's id. To restart them all at once then ends the stop.
The leader could send such a server the stop's errand again, and the server mark its memory without writing the file anew.
