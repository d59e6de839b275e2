# The publish protocol

Code: `src/primary/publish/`, `rows/cache_entry.cc`, `rows/row_access.cc`.

## The problem

A publish record of under 256 bytes changes millions of rows that the primary has never seen. Three things break:

1. Cached rows, absent keys, greatest keys, recent versions and misses in flight may be stale afterwards.
2. A transaction that locks and reads a row before the publish and writes it afterwards undoes the load for that row.
3. Under `--on-conflict fail`, a transaction may insert one of the load's keys after the driver has checked the table.

The primary's work must not grow with the load, so it cannot hold the load's keys, or a filter of them.

## The protocol

`StagedPublish` goes through these phases while the `PublishLoad` request is pending.

| Phase | Publisher | Transactions |
| --- | --- | --- |
| Warming | Asks page servers what the load holds for the cached keys, most frequently used first, for at most `publish_warmup_ms`. Then takes the shared table locks | A miss fetches the current and the loaded version |
| Tracking | Finds the keys that are already locked, probes them, and waits for the transactions that hold one of the load's | A row lock needs to know whether the load has the key; if so, the transaction registers as a holder |
| Holding | Waits for the remaining holders, for a limited time | One that is not a holder waits before it reads such a key, unless a holder waits for it |
| Closed | Finishes the `fail` check and appends the record | As before |

The append sets one LSN per map. A cache entry older than it is invalid, unless it was checked against that seal; then
its next access applies the version rule to the two versions. Nothing is traversed at that moment. Range reads and
misses ignore recent versions up to that LSN and name it as their not-modified-since position. The seal carries an upper
bound of each table's keys, so ascending inserts stay local before and after the publish.

For `fail`, a background task follows the commits after the seal and probes their keys. Recent versions are kept until
it has passed them; if they exceed `memory_bytes` first, the publish returns `kLoadNotSealed` and the driver checks again.

## Options for the cache

Measured with pgbench on a local cluster: 1 million rows, the booking mix at up to 20,000 transactions/s, a refresh of
200,000 rows. One run each, on 32 cores that other work kept at a load average of 30 to 100, so only the miss counts are
comparable. The cache was warmer in the second run.

| Option | Probes/s | Misses per transaction, the second before | The worst second after |
| --- | --- | --- | --- |
| Invalidate everything (`publish_warmup_ms = 1`) | | 0.39 | 1.01, and still 0.54 after 7 s |
| Probes as single-key reads, 16 in flight, pausing as long as each batch took | 2,000 to 4,000 | 0.16 | 0.93 |
| Sorted batches of 512 keys (`ProbeLoad`), one thread per page server (chosen) | 20,000 to 74,000 | 0.43 | 0.47 |

With the chosen option the publish took 2.6 s for a cache of 260 MB and delayed no transaction; in another run it took
3.3 s, delayed 18, and misses went from 0.48 to 0.52.

**Wrong guess:** that checking the hottest few percent of the cache would be enough. With a Zipf exponent of 1 every
tenfold increase of the cache adds the same share of hits, so the miss rate stays flat only if nearly all of the cache is
checked. That needs ten times the miss rate in probes, which cannot share the foreground queues. The single-key probes
also read the current version, which the primary already had.

The probe thread has foreground priority because it uses the page cache, whose locks an idle-priority thread must not
hold. One thread with one disk read at a time is the pacing.

Warming starts with the publish request, not at the seal. The driver sends one right after the other, and an entry then
needs room for only one load's version: publishes that share a table take turns.

Lock checks start only after warming. Otherwise every first update of a hot row would wait for a probe, which is the miss
storm again, only earlier. This was reasoned, not measured.

## Options for open transactions

Only the last was built.

- Abort the transactions that overlap: READ COMMITTED would fail because of a load.
- An exclusive table lock: one long transaction on any key would stall the table or starve the publish.
- A lock request on the load's keys, of the lowest priority (chosen).

New transactions are held back only after all earlier holders have ended, so a forgotten open transaction delays nobody
but the publish, which names it after `publish_timeout_ms`. The first hold is 4 to 16 ms, each later one at least twice
as long, and all together at most 2 s. In the simulator, 20 clients that always hold a loaded key for 200 ms do not
starve it.

A transaction that is held back may hold a lock that a holder wants. Timeouts alone do not solve that: with the rule
that admits such transactions removed, the publish in `TransactionThatAHolderWaitsForIsNotHeldBack` fails.

## How it is checked

`tests/unit/primary/model_test.cc` compares every read and lock with the history that follows from the log, under all
three policies, two concurrent drivers and caches from 0 bytes up. 1,500 seeds pass. Of ten deliberate bugs it found six
and a scenario test one more. The other three needed tests of their own: a check left over from an abandoned attempt, an
absence inferred from the greatest key that hides a tombstone, and a commit seen half-stored by another thread.

## Not done

- A cache that cannot be checked within `publish_warmup_ms` loses its colder entries. At the measured rate the default
  covers 100,000 to 370,000 entries.
- The warm-up is part of a load's duration. Starting it during the upload would hide it.
