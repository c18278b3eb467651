# What the fixes of 0.3.0 cost an access

The fixes added checks to the path of every access: a batch's order for each page, the guard against ambiguous reruns, and the bounce of a read that a backup cannot pass on.
76919eb has none of them, and 0e6047c has them. The two ran alternately, three times each, on an idle virtual machine with 32 cores of an AMD EPYC.

The pool was `pagepool up --servers 4 --shards 2 --memory 1GiB`, and each load was `pagepool bench --duration 3s --timeout 2s` on a filled region of 256 MiB, with its usual 80% of reads.

| Load, in thousands of accesses a second | Before | After | Medians |
|---|---|---|---|
| `--blocking` | 9.0, 8.9, 10.4 | 8.6, 8.6, 9.4 | 4% slower |
| `--depth 16` | 119, 134, 132 | 139, 138, 146 | 6% quicker |
| `--batch 256` | 362, 417, 398 | 358, 390, 382 | 4% slower |
| `--hosts 8 --threads 4 --depth 16` | 472, 498, 508 | 501, 529, 517 | 4% quicker |

The runs of one commit differ by more than that, but the blocking calls and the batches were slower in each of the three pairs. Guests, small operations and the block device were not timed.

## Later fixes

`submit` now hashes each write, and clients follow their layouts. 8bf6182 has neither, and e96c747 has both. The method is the same.

| Load, in thousands of accesses a second | Before | After | Medians |
|---|---|---|---|
| `--blocking` | 9.6, 9.0, 8.8 | 9.7, 8.9, 9.4 | 4% quicker |
| `--depth 16` | 145, 137, 115 | 149, 133, 136 | 1% slower |
| `--batch 256` | 330, 353, 351 | 335, 333, 308 | 5% slower |
| `--hosts 8 --threads 4 --depth 16` | 505, 483, 444 | 525, 453, 485 | The same |

Each difference is within the spread of one commit's runs.

## The last fixes

905761b adds the new safety rules and the client's look at the clock to e96c747. The loads are the same, but these are median waits. Each run's pool was not shut down, so idle ones may have run beside later runs.

| Median read, in microseconds | Before | After | Medians |
|---|---|---|---|
| `--blocking` | 97, 86, 83 | 89, 91, 93 | 6% slower |
| `--depth 16` | 102, 97, 102 | 89, 89, 93 | 13% quicker |
| `--batch 256` | 614, 664, 631 | 664, 590, 672 | 5% slower |
| `--hosts 8 --threads 4 --depth 16` | 236, 225, 248 | 225, 217, 209 | 8% quicker |

The two slower ones are within the spread. In the last load the longest read rose in each pair, from 4 to 6 ms to 11 to 16 ms, while p99.9 did not. That was not traced.
