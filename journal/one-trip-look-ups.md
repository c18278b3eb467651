# A look-up in one round trip

## The problem

An assembler's look-ups depend on each other, so it waits for each. In a table that was not sealed, one took four round trips: the header, all the marks, the bucket's line and the header again.
The marks are up to 256 KiB, and three of the four trips went to pages that every process of the job shares.

## Options

| Option | Outcome |
|---|---|
| Remember the header and marks, and read the line, the bucket's depth and the header's version in one batch | One trip. But the line and the depth are two reads, so a missing key counts only if their versions agree, and a full line needs a second trip |
| Keep the depth in each line | No room: a line's last byte has two spare bits, and a depth modulo 4 can be wrong |
| Merge everything at the first look-up, as a seal does | No new rule, but one key would cost a whole round's merge |
| Remember them, and read the bucket's whole page | Chosen for up to 16 buckets. One read has the keys and the depth, so there is no rule about versions |
| Leave the header out by promising only what was stored before the handle was made | Not needed. [A whole table](whole-tables.md) gets no more batches, so `look_up` leaves it out and keeps its promise |

`look_up_stored` must see a batch that was stored a moment ago, and only the header tells of that. So it reads eight bytes of it beside the buckets.

A handle that has seen all marks of a whole table up treats it as sealed, and reads lines again. That keeps large batches from reading the header and marks at every call.
Until then a call of over 16 buckets still reads both. With keys from every partition that soon ends, and otherwise `seal` ends it.

## Figures

Dependent look-ups of 2 million keys, a quarter of them missing, each checked and each followed by a read of 128 bytes. Three servers and the program shared four cores of a very busy machine, so only medians mean anything.
The old and the new library took turns, three times each.

| | Median, µs | Over the small read |
|---|---|---|
| Before | 141, 150, 146 | 3.46, 3.50, 3.49 |
| `look_up` | 42, 48, 41 | 1.20, 1.21, 1.21 |
| `look_up_stored` | 77, 72, 74 | 1.77, 1.89, 1.76 |

The `look_up` row is of a table that was all merged. That of `look_up_stored` has a whole page and a second request, to another server as a rule.

## Tests

`table_split.pml` fails without each of the four rules, and `TableLookUp.*` caught each of nine planted bugs.
As a process of its own the model's reader took the search from 0.4 to 33 million states. All that it remembers only rises, so one step that picks any earlier header covers as much.

## Cost

A handle keeps the marks. A `look_up_stored` that finds a new batch has wasted one trip, before a merge of about ten.

## An independent check

A model that had not written this kept handles open, two threads on each, while 23 tables grew, were finished, sealed, dropped, and remade or restored.
Writers were killed and paused, readers slept through doublings, and servers crashed, lost their memory, paused and were drained.
Each of 102,000 look-ups of 1 to 18 keys was held to what was stored before it began and after it ended. None was wrong, and a planted error in those bounds was caught.
