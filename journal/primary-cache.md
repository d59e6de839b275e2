# The primary's memory: recent versions, row cache and locks

Code: `src/primary/rows/`, `sequencer.cc`, `retention.cc`. Benchmark: `bench/engine_benchmark.cc`.

## The problem

At 100,000 transactions/s on 8 cores a transaction has 80 µs for everything, including SQL and two system calls. The
primary has no storage, page servers apply the log a few milliseconds late, and memory must stay bounded with an
hour-long snapshot or a dead page server.

## Design

Options that have no number were only reasoned about.

**Two structures.** The row cache is a hash table with one entry per key: its newest version, its lock, its pending miss.
Recent versions are B-trees, 8 per map (hash tables until the first range read: `transaction-cpu.md`),
with every write that page servers may lack. A single ordered structure would put
a tree search on every hit; a single hash table cannot answer ranges. Because they are separate, any entry can be
evicted at any time, and any durable version can be dropped at any time.

**No versions are kept for snapshots.** An old snapshot reads from a page server at its LSN, under the read lease. Versions
are dropped when the responsive servers have applied them, or beyond `memory_bytes` when they are durable.

**One store makes a commit visible.** Its versions are inserted first, pointing at an LSN that is still zero; the append
sets it. The alternative, installing after the append and advancing the snapshot in order, lets one preempted thread
stall all others.

**Snapshots include commits that are not durable.** A session records the newest version that it saw and its reply waits
only for that. Snapshots at the durable position would read an older version of every hot row, which the cache does not
have. With locks released at the append, 64 clients updated one row 11,900 times a second on a local cluster.

**No stale fills.** A miss pins its entry, and a fill is ignored if the entry already reflects a later LSN.

**The greatest key rises when versions are dropped,** not when they commit. A key above it that has no recent version is
absent, so inserts may arrive out of order by as long as versions are kept, 50 ms or more.

**Eviction** has a probation queue and a protected one. The workload inserts more rows than it misses, and never reads
most of them; under plain LRU they would displace the rows that are read. Shards hold about 256 KiB, so a rehash or a
traversal touches a few hundred entries.

**Locks.** A shared table lock is recorded in its session only, unless an exclusive request exists. Waits enter the
deadlock graph after 4 ms.

## Measurements

`engine_benchmark`: the booking mix without SQL or sockets, 8 loops, 10 million rows, a cold cache (0.4 to 0.9 misses per
transaction). Each row is one run on a shared 32-core VM, at the load average shown, so differences under about 20% mean
nothing, and the rates of the last two rows were limited by the other work.

| Step | CPU µs per transaction, second 2 and 8 | Transactions/s, second 2 and 8 | Recent versions after 8 s | Load |
| --- | --- | --- | --- | --- |
| First version | 48, 70 | 138,000, 86,000 | not recorded | 18 |
| mimalloc in effect | 39, 48 | 174,000, 140,000 | 395 MiB, growing | 20 |
| Mutexes spin before they sleep | 37, 37 | 86,000, 84,000 | 6 MiB | 36 |
| Range reads narrow their range per partition (second 2 and 6) | 37, 41 | 125,000, 131,000 | 9 MiB | 70 |

- **Linking mimalloc did nothing.** The profile showed glibc's `_int_malloc`: conda-forge's library exports neither
  `malloc` nor `operator new`. Executables now define the operators (`src/allocator`).
- **Garbage collection fell behind** under `std::mutex`. 14% of all samples were in `futex`, the one collecting thread
  slept on most contended partitions, and the trees grew, which made every critical section longer.
- **Range reads** were 21% of the samples, because each of 8 partitions returned its full limit for a customer with many
  new bookings. They are 7% now; part of that is due to the smaller trees.
- `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` changed nothing: 32 to 33 µs without it, 32 to 34 with it, in three alternating runs.

The profile is now flat and consists of cache misses: allocation 10%, the cache's hash table 10%, the B-trees 10%.

On a local cluster (1 million rows, 8 loops, load average 36), pgbench with 256 connections reached 62,000 and 59,000
transactions/s, at 105 µs of the primary's CPU each. About a quarter of that was the engine and a fifth was `send`. The
target needs 80 µs. With 5,000 connections and a 1 GB cache limit the process used 855 MB, with the cache partly filled.

## Not done

- A commit is built and installed without yielding, and its record is copied under the append mutex. A transaction of
  hundreds of megabytes stalls its loop, and all commits during the copy.
- Index ranges are not cached, so every `list_bookings` reads from a page server.
