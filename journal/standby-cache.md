# Warming a standby's cache

**The copy of the hot keys has been removed.** Commit f8116e4f is the last with `src/primary/hot_keys.cc` and `bench/measure_standby_cache.py`.
It saved a third of the misses in the first second. But in three comparisons no latency was better for it, and the
[recovery is bound by the backlog and the sessions' handshakes](failures-under-load.md). No comparison had a table that exceeds the page servers' memory, where it might help.

## The problem

A new primary started with an empty row cache, so its misses per transaction tripled and fell only as fast as clients
asked for the rows again. The remedy must not be able to return a stale row, and must cost the active primary and the
page servers almost nothing while no failover happens.

## Options

Only the last was built.

- The standby caches rows and follows the log. It would be warm at once. But it is one more subscriber for every record,
  it needs its own handling of publishes, truncation and the records between its position and the new term, and a
  mistake in any of them is a wrong answer.
- The standby caches rows and validates them at takeover. A validation costs a page server as much as a read.
- **The standby copies only keys, and fetches their rows when it takes over (chosen).** The rows take the path of ordinary
  misses, so the copy is a hint that may be arbitrarily old.

Every 100 ms the standby asks for the keys that more than one transaction has read in the next 16 shards of the cache.
The primary answers on its maintenance loop; nothing was added to a transaction's path, and page servers are not involved.
A round takes 6.4 s per 256 MiB of cache.

At takeover the keys are fetched in two passes, the most frequently read first. Each is in key order, so a page is read
once, and has at most 256 reads in flight, in four ranges. Transactions start at once and share these fetches.

## Measurements

4 million shipments on 4 page servers, a 256 MiB cache, pgbench with the booking mix at 10,000 transactions/s for 26 s
before each failover. Failovers alternate between a node with and one without the keys. Other work kept the machine's load
average at 45 to 55, so the cluster often fell behind the offered rate. Index reads are never cached, and count as misses.

| Misses per transaction | Before | Second 1 | Second 2 | Second 3 | Second 5 |
| --- | --- | --- | --- | --- | --- |
| Without the keys | 0.72, 0.71, 0.71 | 2.07, 2.09, 2.04 | 1.61, 1.62, 1.60 | 1.41, 1.41, 1.41 | 1.26, 1.21, 1.18 |
| With 42,000, 91,000 and 98,000 keys | 0.89, 0.72, 0.72 | 1.47, 1.81, 1.46 | 1.24, 1.30, 1.06 | 1.22, 1.06, 0.99 | 1.12, 0.98, 0.93 |

These runs had four ranges of 256 reads in flight, and the fetches took 1 to 3 s. The misses do not return to their earlier
level at once, because the cache was not full and also held the rows that were read only once. Those are not copied:
most are never read again.

**No gain in latency has been shown.** The cluster kept up in only two pairs of failovers, with one range of 256 reads:

| Median and p99, ms | Second 1 | Second 2 | Second 3 |
| --- | --- | --- | --- |
| Without the keys | 23.8 and 88; 3.7 and 24 | 4.9 and 17; 3.5 and 13 | 5.2 and 18; 2.7 and 11 |
| With them | 5.3 and 92; 26.0 and 98 | 14.5 and 59; 11.0 and 44 | 2.2 and 32; 6.9 and 29 |

Before the failures the medians were 2 to 8 ms and the p99s 7 to 98 ms, so this is close to the noise. But second 2 is
slower with the keys in both pairs, probably because a miss queues behind a whole batch on one server. Batches are
therefore 64 keys now.

With that size, 1 million rows on tmpfs, 3,000 transactions/s and a load average of 50 to 65, the 31,000 to 38,000 keys
were fetched within a second. The latencies still overlap, so they need a measurement on a quiet machine with real disks.

| Three failovers each | With the keys | Without |
| --- | --- | --- |
| Misses per transaction, second 1 (0.7 to 0.8 before) | 1.30, 1.33, 1.27 | 2.21, 2.22, 2.21 |
| The same, second 2 | 1.24, 1.14, 1.15 | 1.72, 1.76, 1.69 |
| Median ms, second 1 | 24.3, 7.2, 12.9 | 13.4, 5.3, 7.7 |
| p99 ms, second 1 | 211, 74, 122 | 63, 72, 118 |
| p99 ms, second 2 | 26, 34, 23 | 33, 20, 24 |

[At 30,000 transactions/s on a quiet machine](failures-under-load.md), the recovery was no faster with the keys either.

## Not done

- The first second is only partly warm. The standby could fetch during the lease timeout, and validate the rows against
  the few log records that follow.
- With two standbys, the second replaces its copy by the keys of the new primary, which has just fetched the same ones.
