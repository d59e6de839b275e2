# The transaction path

## Problem

The goal is 100,000 booking transactions/s on 32 cores, 8 of them the primary's. That leaves 80 µs of CPU per
transaction on the primary and 320 µs for all roles and the client. The first version used 146–169 µs and 485–583 µs.

## Method

A quarter of the scale: one 8-core AMD EPYC virtual machine, all roles, a primary with 2 loops, 12 million rows, page
caches of a quarter of the data, stock pgbench (prepared, pipelined, 128 connections), 7–8 s after a warm-up of 6–12 s.
CPU time is from each thread's `schedstat`. The row cache is still filling in such a run. **The host is noisy:** one
binary gave 22,200 and 31,500 transactions/s two minutes apart, so a single pair of runs cannot show less than about 15%.

## Roofline

Measured on that machine:

| Resource | Cost | Per transaction |
| --- | --- | --- |
| Loopback TCP | `send` also runs the receiver's stack and wakes it | 20 µs of the primary: one request, one reply, and a share of page reads |
| Waking an idle thread | 35 µs until it runs (p99 300–450 µs), with cold caches | a commit has eight wake-ups, two of them after disk requests |
| 4 KiB write plus fdatasync | 160–190 µs, 50–60 µs of it CPU | one per log node and batch |
| Direct 20 KiB read | 38–48 µs of CPU at depth 1, 6–7 µs at depth 64; at most 50,000–54,000 a second | 0.8 row misses and 0.1 range reads |

The disk is a limit of its own: at the first version's 0.87 reads per transaction, one such disk allows 60,000
transactions/s before the log has written anything.

## Result

Three alternating runs of each version, without core settings.

| | First version | Now |
| --- | --- | --- |
| Transactions/s | 12,600, 12,200, 10,700 | 23,300, 23,200, 21,800 |
| CPU µs: primary | 148, 146, 169 | 91, 93, 98 |
| CPU µs: page servers | 179, 192, 222 | 64, 66, 68 |
| CPU µs: log nodes | 99, 104, 121 | 42, 41, 46 |
| CPU µs: pgbench | 59, 60, 71 | 58, 56, 62 |
| Disk reads per transaction | 0.87, 0.85, 0.87 | 0.36, 0.36, 0.35 |
| At 5,000/s: p99, ms | 10.4, 13.1, 10.6 | 3.7, 3.7, 4.2 |
| At 5,000/s: commit p50 / p99, ms | 1.0/3.1, 1.2/3.8, 1.0/3.3 | 1.1/2.0, 1.0/1.9, 1.2/2.2 |

The log nodes and the primary's log writer (10 µs) cost per batch, so their share should fall at the full rate. That is
reasoned, not measured.

## The changes

The first five were built together. They affect different threads, so each row gives its threads' CPU µs per transaction.
Most of those runs had page caches of half the data. The "before" and "after" of a row are two to six runs each.

| Change | Threads | Before | After |
| --- | --- | --- | --- |
| Allocator: huge pages, and a last-in, first-out cache per thread | SQL loops | 130–153 | 102–120 |
| Asynchronous disk reads on the loop; denser cached pages; pages borrow the free scan cache | page-server reads | 141–169 | 51–57 |
| Hash index in memtables; a reader's batches every 5 ms instead of 1 ms; a sampled middle key | apply loop | 52–62 | 22–27 |
| The same 5 ms | log nodes' read loops | 31–42 | 11–14 |
| Appends at least 300 µs apart | log nodes' other threads | 80–106 | 58–77 |
| Hedging per batch, a `Notifier` without allocation, prefaulting, polling the append buffer | SQL loops | 88–99 | 81–83 |
| `NDEBUG` | SQL loops | 90, 94 | 81, and 54 in a quiet period |
| Appends 600 µs apart, unless all earlier ones are committed | primary, log nodes | 123–134, 57–65 | 111–116, 47–50 |

- **Allocator.** `mi_new` led the profile with 8%: mimalloc hands out a page's free blocks in turn, so each coroutine
  frame was a cache miss. Page faults were another 6%. The two parts were not measured separately.
- **Prefaulting.** Zeroing huge pages was 3% of the SQL loops, in about ten faults a second. With a thread that touches them
  first, and the other changes of its row, p99 at 5,000/s went from 9.8 and 10.2 ms to 5.7 and 9.2 ms.
- **Asynchronous reads** use Linux's native AIO, because default container profiles refuse io_uring. The storage code
  stays synchronous: a read that lacks a page fails, and is repeated when the page has arrived.
- **Borrowed cache** accounts for most of the saved disk reads. It ends once scans have filled their part.
- **Core settings.** Pinned loops with one spare core gave 26,800, 22,200 and 25,300 transactions/s; with none, 19,600,
  21,800 and 25,100; unrestricted, 20,400, 25,000 and 22,900. That is within the noise, so the settings are off by default,
  and serve to confine a role. A loop on the core that takes the disk's interrupts was slower: 18,300–19,900 on a second machine.

## What failed

- `MIMALLOC_ALLOW_LARGE_OS_PAGES` does nothing in this build: `strace` shows no `madvise`. That explains the null result
  in `primary-cache.md`. The heap is now an arena that SideDB maps itself.
- Log writes through AIO with `RWF_DSYNC`, to save two hand-offs: 214–226 µs against 163–187 µs for the two plain calls, in
  a probe. Not built.
- Not caching the rows of a table that is never read: 89 and 92 µs against 81 and 54 µs. No gain was visible; dropped.
- 100 µs scheduler slices for foreground threads, and flushes at idle priority: no change of p99 beyond the noise.
- The guess that Asio was a major cost was wrong, though it was replaced later: `post`, `epoll_wait` and all of `recv` were 6% of the SQL loops.
- The guess that the tail came from single long waits was wrong too. In a trace at 5,000/s, p99.9 was under 1.1 ms for the
  scheduling delays on the transaction path and for disk requests; a slow transaction probably adds up a dozen of them.

## What remained

- The SQL loops took 63–89 µs, and with 5,000 closed-loop connections hedges doubled the disk reads.
  `transaction-cpu.md` continues from here.
- A single session commits in 0.8–1.1 ms, as before: the hand-offs are still there.
- Huge pages, prefaulting and the delayed purge added 20–100 MiB to a log node. For the other roles, see `memory-bounds.md`.
