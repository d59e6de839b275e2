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
| Tracking | Finds the keys that are already locked, probes them, and waits for the oldest holder | A row lock needs to know what the load has for the key; if that conflicts, the transaction registers as a holder |
| Holding | Waits for the remaining holders | One that is not a holder waits instead of becoming one, unless a holder waits for it. After 8 ms it returns the publish to Tracking |
| Closed | Checks the last commits and appends the record | As before |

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

The first release held back every new holder for up to twice the time that the earlier ones had needed, and 2 s in all.
Eight sessions that locked a row for about 1 s each gave updates of other rows a p99 of 950 ms, and with 3 s the load
never published. The goal was that no transaction waits more than 10 ms, and that a publish ends within twice the longest
transaction.

### No design meets both bounds in general

Take two sessions whose transactions of 1 s overlap forever. Each locks a row that the load changes, reads it, and later
writes it. A load becomes visible at one position P, so some transaction T has its lock before P and commits after it,
unless one waits for about 0.5 s. These are all the things that can happen to T. Only the chosen one was built.

| Option | Why not |
| --- | --- |
| T fails | READ COMMITTED would fail because of a load |
| T is ordered after the load, and keeps what it read | Its write undoes the load for that row, after scans have seen the loaded row. Under `keep-newer` the final row is the promised one, but readers saw a version that T's `RETURNING` contradicts |
| T is ordered before the load for that key, through the precedence of its version | Its write is acknowledged after the load's, and no position ever shows it. A scan between P and T's commit sees the load without T, which precedes it: a cycle for the history checker. And a second loaded key that T locks after P may have a newer write, so T is after the load there. A transfer between the two rows would keep its credit and lose its debit. `fail` could not refuse a key that T inserts, and `update` would need a merge below a run that page servers have already rewritten |
| T reads the loaded row before P, and commits after P | T sees a load that may still fail, and then must fail too. Its commit waits for the longest earlier holder, so the wait only moves |
| P leaves out the locked keys, and applies each at its unlock | The load is not atomic, and the primary would hold its rows |
| An exclusive table lock, or a hold as long as needed | Both sessions wait, and everyone behind them |
| **P waits, and names T (chosen)** | Transactions win, as everywhere else |

### What was built

Since a conflict can block a load for good, the work went into having fewer of them (`LoadFootprint`):

- A lock on a row that the load leaves as it is does not conflict. That covers the unchanged rows of a refresh, and
  under `keep-newer` every row written since the extract. The transaction is before the load if it commits before P, and
  after it otherwise; it read the same bytes either way.
- `FOR KEY SHARE` protects only the keys, so inserts of children do not block a refresh of their parents.
- The locks that constraints need were narrowed too: see [load-constraints.md](load-constraints.md).

This broke two assumptions. A commit stores its rows in the cache after its append, and took for granted that a publish
in between could not have its keys. And REPEATABLE READ saw the load's stamp on a row that it had locked, and failed.

A hold lasts 8 ms from its first waiter, and the waiters end it themselves, so a slow check or a busy maintenance loop
cannot prolong it. It starts at the moment when the oldest holder ends, if no other is older than 32 ms. So a session
with back-to-back long transactions is caught between two of them, and a forgotten transaction causes no hold at all.
The pauses after expired holds double up to 1 s, which keeps holds near 1% of the time.

`publish_long_hold_ms` is the other side of the trade-off, and is off. A session whose last conflicting transaction took
more than 8 ms waits at its next conflicting lock, so the long transactions drain while the short ones continue.

The simulator (`tests/unit/primary/publish_test.cc`) asserts these results:

| Conflicting transactions | Publish | Longest wait |
| --- | --- | --- |
| One session with 1 s, 20 with 5 ms | Under 2 s | Under 10 ms |
| Eight with 3 s, on rows that stay as they are | Under 1 s | Under 10 ms |
| Eight with 20 ms, on changed rows | After some expired holds. The guess that it would be blocked was wrong: each hold aligns its waiters | Under 10 ms |
| Eight with 1 s, on changed rows | Blocked; names them | Under 10 ms |
| Eight with 1 s and 20 with 2 ms, `publish_long_hold_ms = 1500` | Under 2 s | Under 1.5 s for the eight, and 10 ms for the others |

A transaction that is held back may hold a lock that a holder wants, so the publisher admits those that the wait graph
shows as blockers of a holder.

## How it is checked

`tests/unit/primary/model_test.cc` compares every read and lock with the history that follows from the log, under all
three policies, two concurrent drivers and caches from 0 bytes up. 1,500 seeds pass. Of ten deliberate bugs it found six
and a scenario test one more. The other three needed tests of their own: a check left over from an abandoned attempt, an
absence inferred from the greatest key that hides a tombstone, and a commit seen half-stored by another thread.

With the short holds, half of the model's loaded rows equal the current ones, and two seeds in seven use the long hold.
Five more deliberate bugs were tried: a longer hold, a changed row that does not conflict, a small publish that other
loads do not check, the load's stamp on a locked row, and no admission of a holder's blockers. The last needed a new
test. The history checker needed no change, because the promises are the same.

## Later

`load-fixed-costs.md` replaces the rounds of probes. The primary now holds the key filters of a load that is small beside its
cache, and checks the remaining entries after the publish otherwise.
