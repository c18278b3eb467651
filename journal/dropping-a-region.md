# Dropping a region

## Problem

A drop was answered as soon as etcd had it. Servers need no directory to serve, so those that were cut off went on
acknowledging writes to a region that the operator had been told was gone (`region_dropped_out_of_reach`).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Servers hold a lease from the directory | Accesses would stop in every outage of the directory |
| Commit the drop, and delay the answer as `fence` does | A second try, or `region list`, says that the region is gone while it is still served. And the drop erases the runs, which alone say whether an evicted pair could be serving |
| The same, with a record of the dropped region's nodes | A new stored record, which failovers would have to keep true, and a third state for every command to show |
| Close the region at every member, then commit | Chosen |

The closing is not stored. A drop that cannot finish is given up, and the region is as it was, so a drop happens
wholly or not at all, and `no_region` always means that nothing serves the region.

It has two costs. A region with pages that are `unavailable` cannot be dropped until their servers are back or are
declared dead, since those may be serving. And a server that hears of the closing and then loses the directory
refuses that region until it finds one.

## What differs from a fence

A fence waits for every merge to finish. A drop waits only until each merge of its region has its sources, because
a merge may be stuck for lack of room, and dropping a region is how one makes room. That leaves a deposed primary
reading under its last grant, which no member knows of, so the leader lets one `read_lease` pass after the last
change to a node. `drop.pml` gives the counterexample without it.

A fence also waits for unfinished writes. A drop need not: such a write began before the drop returned, and its late
answer cannot be told from one that the network delayed.
