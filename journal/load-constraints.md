# Constraints in loads

Code: `src/bulk_load/constraints`, `src/page_server/loads/load_preview.cc`, `src/primary/publish/conflict_checker.cc`. Tests:
`tests/cluster/test_load_constraints.py`. Benchmark: `bench/measure_load_constraints.py`.

## The problem

Whether a load violates a constraint depends on rows that it does not have, at a position that is not known until it is
published. It may free a unique value by replacing its row, unless `keep-newer` keeps that row; an `update` record takes
effect only if a transaction has inserted its key by then. The primary's work must not grow with the load.

## What is checked

Only the last option was built.

| Option | |
| --- | --- |
| Rules per mode and policy, in the build tasks | A third copy of the version rules. Dropped duplicates and losing rows would give false violations |
| Queries on a scan worker | They read the whole table for a load of ten rows, and do not help with later commits |
| A preview (chosen) | A page server adds the staged run to its view with the code of the publish, as if that followed the read's LSN. No check needs to know which version wins |

The argument is an induction. Loaders show that the preview at the seal is valid, by checking what the load changes. Two
later previews differ only in the keys that were committed between them, so the primary reads those keys in both and runs
the same checks on the difference. DDL invalidates the seal.

Loaders check a unique index in the order of the load's entries, so each page is read about once, and they read rows only
for a value with two entries. Segments do not store line numbers. After a violation, one task sorts the partition of the
violating key again to find its record.

## Checking only what can conflict

The first release previewed every written row, with about six dependent requests per batch on the page servers' paced
thread. Beside 1,000 bookings/s a refresh of 2 s took 19 to 86 s. The checker also held no read lease, so once it was 5 s
behind, the history that it needed was collected and it retried the same read.

Now `WriteBatch` sorts the writes first. The table and the load are each valid, so a duplicate needs one row of each: a
written row is previewed only if the load's own index has its value for another key. That lookup needs no history and no
replay. A child needs no check unless the load removes parents or merges columns. The primary's lease covers the
checked position.

## Other publishes

A publish used to invalidate the seal of every load that read its table. Of 100 concurrent loads 2 published in 60 s,
and a large load beside a stream of small ones never did.

| Option | |
| --- | --- |
| Loads take turns from seal to publish | Each checks once, but a load of one row waits for a check of minutes. Not built |
| Page servers list the keys changed since a position, and loaders check those | Any size, but each round needs a seal, and loses to the next publish as before. Not built |
| The primary checks a small publish as it does a commit (chosen) | No new round. Its rows are read once, and limited to 32,768 and 8 MiB, so the primary's work stays bounded |
| A load that a large publish has outdated reserves its tables (chosen for the rest) | It checks twice. The oldest reservation goes first, so all publish |

`PublishLoad::keeps_seals` tells the catalog not to invalidate the seals of `fail` loads in the first case.

## The last commits

A transaction that has checked a value before the publish must not commit after it, if the load invalidates that check.

| Option | |
| --- | --- |
| Check it again at its commit | The transaction would fail, not the load |
| Treat every key of the tables as the load's | Any open update would block the publish |
| Wait for every `kUpdate` lock in a checked unique index or a referenced table | The first release. With holds of 8 ms, overlapping interactive inserts would block every load |
| Each transaction probes its values in the load | It adds a remote read to inserts. Not built |
| Such a lock is a provisional claim, which the publisher probes (chosen) | A holder that is still open after 1 ms is dismissed if the load lacks its values. `FOR UPDATE` on a parent is dismissed at once, and the deletion itself makes the claim definite |

The last check is part of a hold. So during the holds, the checker reads at the priority of transactions.

## Measurements

1 million rows of 115 bytes into an empty table; unique values and references are in random order, with 100,000 parents.
Three alternating runs on a machine with a load average near 90. Bulk work has idle priority, so the times of the first
two runs (3 to 31 s) reflect the other work; CPU is comparable.

| Constraint | CPU of all roles, s | Third run, s | PostgreSQL COPY, one run, s |
| --- | --- | --- | --- |
| None | 3.95, 4.33, 3.18 | 2.21 | 2.67 |
| CHECK | 4.79, 4.24, 3.62 | 2.06 | 2.70 |
| An index that is not unique | 5.43, 4.09, 3.83 | 2.25 | 8.23 |
| UNIQUE | 7.20, 6.12, 5.36 | 3.77 | 7.22 |
| Foreign key | 6.43, 5.21, 4.79 | 2.86 | 9.15 |

32 clients ran 5,900 transactions/s, each with an update and an insert, on a table with UNIQUE and a foreign key.
Refreshes of 60,000 rows under `replace`, `keep-newer` and `update` took 1.2, 1.0 and 2.6 s, against 0.4, 0.5 and 1.5 s
without the constraints (one run each). Each was published at its first attempt, and delayed each client at most once.

With the checks of only what changed, on a machine at a load average of 60 to 100, one run each unless stated:

| Case | First release, on another machine load | Now |
| --- | --- | --- |
| 100 concurrent loads of 100 rows into 1 million, with UNIQUE | 2 published in 60 s | All, in 13.3 and 12.5 s |
| 1 million rows beside a load of one row about every 2 s | Not published in 90 s | 70 s; 105 s alone, throttled by the other work |
| The publish step of 50,000 rows beside 1,000 bookings/s, with UNIQUE and three foreign keys | Up to 78 s, for 500,000 rows | 0.23 to 0.33 s in four runs |

**Wrong guess:** that the repeated checks were the only cause in the first case. Without them it was still 2 of 100, but
all in 5.5 s with `disable_isolation`. Each lookup of a loader read its page past the cache, and waited for a turn at
the disk. Loads of up to 4,096 rows now read through the page cache.

## Not done

- Parents are looked up per batch of up to 131,072 rows, so each batch may read much of a large parent table. Shuffling
  the references would read it once.
- If commits outpace the primary's checks, the publish waits until they slow down.
- Loaders finish a check that a large publish has already outdated.
