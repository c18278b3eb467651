# Growing a region

## The problem

A job's table was 10% too small, and the job ended with the pool 3% full. A region had the size that it was made with.

## In the directory

| Option | Verdict |
|---|---|
| Raise the size, and then place the runs | Not built. Clients could write pages that a lack of room then takes back |
| Place all runs in one commit | Not built. A commit is bounded, and a growth may have thousands of runs |
| Store the aim, place the runs, commit the size | **Chosen.** A new leader takes an unfinished growth back, and the caller's resent call starts it again |

The call names an absolute size. So it needs no record of finished calls, and a thousand tasks that all find the table full grow it once.

A region had one size of extent. A hash table begins with one page, so it would have had a run for every page. Each growth that calls for larger
extents now starts a stretch of them. They never get smaller, so there are at most 19 stretches. In the test, steps of a quarter from one page to a million stay under 1,500 runs.

A view lists drops after all other runs, since nothing used to follow a drop. A growth that is taken back and tried again breaks that, so taking one back sends the views at once.

## In the clients

| Option | Verdict |
|---|---|
| Send the size with the news of layouts | Not built. A task that is told "it has grown" by another task can outrun the news, and would get a false `out_of_range` |
| Ask the leader before saying `out_of_range` | **Chosen.** One question for each region is under way at a time, and it counts only for accesses that began before it was sent |

It costs a mistaken access a round trip and a commit in etcd, and turns it into `unavailable` when no directory leads. Accesses within the size are as before.
The block device had used a read past the end to test its lease, and now reads from no region.

## Checkpoints

This was the surprise. A save uses the size that its client knows, so that it works with no directory. After another client's growth it would have left the new pages out, with no error.
Asking the directory would end saves in an outage, when they matter most. So shards learn the size before it is committed, and give it in the unused version of a scan's answer.

At first the leader committed after the grace, whoever had heard, so that a shard which hangs would block no growth. That gave a wrong answer: a saver that was cut off
from the directory together with both servers of the region's first page, since before the growth, saved the size that it knew, and succeeded.

| Option | Verdict |
|---|---|
| Ask every shard that the save reads | Not enough. A small region lies on just those two servers |
| Grow only when every shard has heard | Right, but one silent server anywhere would stop every table from growing |
| Grow only when the first page's shards have heard, of it and of the last eviction | **Chosen.** Otherwise the growth is taken back and gives `unavailable`, on which the hash table tries again |

The same look found three more of the kind. `count_written` used the size in the caller's `Region`. The last check of a save, and of `get`, that nothing was
written meanwhile, overlooked pages added since it began. All three now ask the first page's shard for the size.
