# Reading the head of a queue table

## Problem

`SELECT ... ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` on a table of 100 rows took 0.7 ms at first and 156 ms after 2
million jobs had been deleted. A table's tombstones must stay for the 48 hours in which a `keep-newer` load may need
them, and every read passed all of them.

## Options

| Option | Verdict |
| --- | --- |
| Collect tombstones earlier | Not built: a `keep-newer` load would bring deleted rows back. One long snapshot would also undo it |
| Mark pages that hold only tombstones, and skip them | Not built: it does not cover memtables, the primary's recent versions, or a backlog whose rows and tombstones are in different runs |
| Remember empty ranges on page servers | Not built: each replica learns separately, and the primary still passes its recent tombstones, 16 in a request |
| Remember empty ranges on the primary | Chosen: it sees every write, and a skipped range costs no request |

## Design

A read that finds no row in a range at snapshot S stores the range, as far as the recent versions show no later row in
it. An insert removes its key before it becomes visible, and a publish clears the map's ranges. So a stored range is
empty at every snapshot from S on.

Two simple forms were rejected on paper:

- **One range with the newest snapshot.** Each dequeue would extend it and raise its snapshot, and a concurrent statement
  that is a few records older could not use it and would pass all tombstones. Adjacent ranges are therefore merged only
  once the difference of their snapshots is small against their age. After 100,000 extensions there are at most 20.
- **Halving a range's weight when an insert divides it,** to forget the small parts. Twenty inserts at a higher priority
  would discard the part with all the tombstones. Marks, which are sampled keys of the tombstones, show where they are.

Stopping before a stored range costs a request, so a range starts only from a mark: 1,024 tombstones in a row, or a
request that found nothing else.

## Measurements

The median of nine dequeues, in one run on a busy machine, was 0.13 ms before any deletion, and 0.34, 0.17 and 0.14 ms
after 20,000, 200,000 and 2 million. After a further idle minute it was 0.29 ms. In `test_queue_tables.py`, 60 dequeues and
deletions behind 150,000 tombstones took 600 requests to page servers before, and take at most 240 now.
