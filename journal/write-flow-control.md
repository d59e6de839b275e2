# Write flow control

## Problem

Commits had no backpressure from the page servers. Sixteen sessions that inserted into a table with six indexes committed
110,000-130,000 rows/s, about twice what a page server applied. Beyond a quarter of `memory_bytes`, the primary dropped
versions that no server had. A cache miss on any written table then waited for the whole backlog: an update of another table
took 6 s, then 12 s, and then failed.

## Design

- The primary keeps a version until each shard's fastest replica has applied it (`apply_progress.cc`).
- The backlog is the memory of the durable commits after that position. From 1/16 to 1/4 of `memory_bytes`, one rate limit for
  every session falls exponentially from 256 to 1 MiB/s (`write_throttle.cc`). A booking session writes 0.2 MiB/s, so it never waits.
- At half of `memory_bytes`, commits wait. That check already existed, but the drops had kept it from taking effect.

The alternatives were reasoned about, not built.

| Alternative | Why not |
| --- | --- |
| Estimate the apply rate, and divide it among the sessions | The rate changes with each flush. A limit that depends only on the backlog finds it without state |
| Delay every commit in proportion to its size | A booking would pay for an ingest job |
| Wait before the commit | The writer would hold its locks, and so delay bookings and publishes. Its reply waits instead |
| One backlog for all commits | One transaction of 200 MB would put every session at the minimum rate. Commits above 1 MiB count only for each other |
| Never drop an unapplied version | A shard whose replicas are all down or full would stop all commits. After 3 s without progress, it no longer holds versions |

## Results

The same inserts, with three replicas, on a 32-core machine that was busy with compilers. One run each.

| | Inserted rows/s | Slowest update of another table | Lag of the fastest replica |
| --- | --- | --- | --- |
| Release 0.3.0 | 111,000-130,000, not sustainable | Failed within 45 s | 465 MiB and growing |
| Flow control | 48,000-60,000 | 40 ms | 3-7 MiB |
| Flow control, later and on a less busy machine | 56,000-72,000 | 43 ms | 1-7 MiB |
| With parallel inserts as well | 93,000-104,000 | 89 ms | 2-7 MiB |

## Parallel inserts

An insert into a memtable takes 1.3-1.8 µs, so one thread applied about 550,000 mutations/s. `MemtableWriter` groups a batch by
replica, and the apply loop and a pool take groups from one counter. The loop does not suspend meanwhile: flushes, splits and copies all
rely on seeing exactly the applied position, and each would otherwise need a lock. A batch of under 2,048 mutations wakes no thread.
One shard is still applied by one thread, until the controller splits it.

## Dropping versions stalled new connections

`measure_capacity.py --insert-sessions 16` starts 512 booking clients beside such inserts. On a busy machine they got 3,443 of 30,000 bookings/s in one run,
and none in 6 s in another.

**Wrong guess:** that the inserts had saturated the SQL loops. The log of slow transactions had only inserts. The maintenance loop dropped 32 commits
in a step, here 112,000 versions, and it also accepts connections, one for each step. The clients had not finished connecting.

A step now ends after 128 KiB. In one run at load 22-33, 19,975 of 20,000 bookings/s had a p50 of 2.1 ms and a p99 of 13 ms, beside 151,000 inserted rows/s.
One very large commit is still dropped in one step.
