# A burst of large reads exhausted the primary's memory

**Found** by a model, in the [runs at the limits](runs-at-the-limits.md). 5,000 concurrent queries with 2 MB of results each took a primary with the default budgets to 1.3 GiB, and of 500, 425 failed with `53200`.

**Cause.** A query buffers its result until it is known not to need offloading. The statements took turns at each batch, so all were half done at once. heaptrack, on a build without the project's allocator, showed
401 MiB at the peak of 2,000 such queries, beside a budget of 256:

| MiB | Allocation | In the account |
| --- | --- | --- |
| 163 | The vectors of `RowBuffer` | About 74; the rest is spare capacity |
| 92 | Their strings | Yes |
| 76 | Batches of scans | Only while they are consumed, and the first 64 KiB of a session never |
| 12 | Output buffers | Above 32 KiB |

The resident size was twice the live heap. No single item explains the excess, but each grows with the number of running statements.

**Fix.** While an eighth of the session memory is in use, a scan whose statement would hold more than 32 KiB needs one of 8 permits of its event loop, for at most 1 s. It drops the batch that exceeds the limit and reads it
again after the wait, so a queued statement holds little. A scan of an index also checks at each row. A transaction with row locks never queues, because others may be waiting for those.

One run each, on a machine with a load average of 60 to 150. The idle primary has 312 MiB.

| Query | Sessions | Before: peak MiB, errors | After |
| --- | --- | --- | --- |
| 20,000 rows of 100 bytes | 500 | 804, 435 | 325, 0 |
| | 5,000 | 1,061, 4,947 | 482, 0 in 97 s |
| 2,000 rows of 1 KB | 500 | 509, 411 | 318, 0 |
| | 5,000 | 644, 4,905 | 367, 0 in 18 s (first version) |
| The same through an index | 5,000 | Not run | 568, 0 in 19 s |
| `max()` of those rows | 5,000 | 520, 3,956; a page server 785 | 335, 0; the page server 241 (first version) |

**Wrong guesses.** The first version had a limit of 64 KiB, and checked only at each batch. 1,628 of the 5,000 narrow queries still failed, probably because 256 buffered rows and a plan made each waiting session count with 64 KiB.
4,014 of the queries through an index failed, because a batch of entries is small and its rows are not.

Charging the spare capacity was not tried. It explains a fifth of the heap, and would refuse single statements that succeed today.

**Cost.** Each batch copies its key range. A transaction of two range reads and an update took the primary 74.0, 81.7, 78.4 and 76.2 µs of CPU time before, and 81.3, 79.1, 73.6 and 81.1 µs after, in alternating runs.
A queued statement reads one batch twice. A read of over 32 KiB waits for the whole burst before it; each loop admits at least 8 a second.

**Still open.** Statements that do not queue behave as before. At 5,000 sessions, the narrow query under a row lock reached 1,164 MiB, and a sort of `generate_series()` 1,011 MiB; over 97% got `53200`.
5,000 values of 2 MB from `repeat()` reached 850 MiB before the change, and delayed a booking for 23 s while the loops computed them. That was not examined.

**Tests.** `tests/cluster/test_large_read_queue.py`. `test_burst_of_large_reads_under_row_locks_stays_within_the_budget` is expected to fail: the primary grew by 124 to 148 MiB in seven runs, against a limit of 64.
