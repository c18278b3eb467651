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
