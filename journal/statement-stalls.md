# Statements that stall their loop or exhaust the primary's memory

## The problem

The executor yielded after a count of rows, and nothing else yielded at all. One statement delayed another session's
UPDATE by 0.7 to 32 s, through a slow row, one function call, or the parsing of a long text, and `statement_timeout`
could not fire because its timer is on the same loop. Each statement could also buffer `memory_bytes` by itself: 200
clients that sorted 36 MB and did not read it took 6 GB on a budget of 512 MiB.

## Options for the loop

Only the last one was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| A yield in every long function | Functions, the parser and the sort are synchronous, and libpg_query and RE2 cannot yield at all |
| Send a call to a thread pool if its arguments are large | The cost is not known in advance: `repeat('x', 16000000)` and `'1e100000'::jsonb` have short arguments |
| A stack per session, switched by a timer signal | The signal can arrive inside the allocator or under a spin lock |
| Run the whole statement off the loop, and return for each call of the engine | One access to the loop's state that is overlooked is a data race. With the chosen design it is only a stall |
| Hand the loop to another thread when a marked section overruns | Chosen |

This is how Go's scheduler treats a system call that blocks. A `DetachableSection` increments a counter when it begins
and compare-exchanges it when it ends. A monitor thread that sees the same odd value twice increments it itself, and
wakes a spare thread, which continues the loop. The end of the section then fails its exchange, queues for the loop, and
continues its coroutine as the loop's thread. No stack is switched and no call site has to guess its cost. In the
simulator no time passes in a section, so nothing is detached, and the yields by row count remain for it.

- **The clock.** The same monitor expires the time slice of a callback, so the executor's check per row is two loads.
- **Slices** are 2 to 4 ms at first. After long work, samples are 0.15 ms apart for a second.
  I had guessed 5 microseconds for a sample, and began with 1 ms and 0.1 ms. On a saturated virtual machine it took about
  25, which was 4% and 20% of a core. A shorter scheduler slice for the monitor made no clear difference.
- **Long work is judged by CPU time.** At first any detach shortened the slices. On an overloaded machine, preempted
  bookings were detached too, more often in shorter slices, and the monitor stayed at 25 to 38 microseconds per booking.
- **A background queue.** With a plain yield, a booking waits for one slice of every long statement at each of its
  turns. Long work now continues only when nothing else is ready, or once per millisecond.
- **Priority.** An unprivileged thread cannot return from `SCHED_IDLE` or a higher nice value, and a detached thread has
  to run the loop again. It is confined to half of the cores instead, with the default scheduler slice.
- **`DurabilityQueue` posts its waiters** instead of resuming them. Otherwise a session that was detached inside the call
  would have stopped the replies of the whole loop.

## Memory

Each connection has a `MemoryAccount` in one pool. Buffers, cursors, parameters and prepared statements are charged
explicitly. Inside a `Computation`, the allocator charges blocks of 4 KiB and more, which covers the temporary values of
every function without a change to any. When the pool is full the largest account is revoked, whoever asked.

- An allocation cannot fail, so revoked computations wait in the allocator and finish their current call one at a time.
- A session that is blocked on a client which does not read cannot release anything by failing, so it is disconnected.
- libpg_query uses `malloc`, so parsing is charged by an estimate. Measured peak and tree bytes for each token other than
  a comma or parenthesis: 290 and 170 for an `IN` list, 370 and 210 for `VALUES`, 480 and 230 for a script of `SELECT 1;`,
  600 and 310 for arithmetic. A long literal takes 3.1 and 1.0 bytes per character. The estimate is 400 and 200.
- Sessions share cached statements. Charging each holder would count a booking statement once per connection, so only the
  first holder pays.

## Uncached rows

A range scan does not fill the row cache, and a lock needs its row there, so each lock was a round trip. The node that
overlaps the reads of a join now also precedes the locks of a statement that can have several rows. Prefetching in the
scan instead would have fetched rows that the filter rejects, and missed sorted inputs.

The deletion of many parents also searched for the children of each in a round trip of its own. Those of 64 parents are
now read together, except beside an `ON UPDATE CASCADE` or `SET DEFAULT`, which could give a later parent a child.

## Results

One run each, on a machine at a load average of 130.

| Case | Before | After |
| --- | --- | --- |
| Peak resident memory with 200 unread sorts, budget 512 MiB | 6 GB | 518 MiB |
| First and second UPDATE of 90,000 loaded rows | 8 s, 0.3 s | 0.88 s, 0.44 s |
| Longest delay of another session's UPDATE, over 8 statements | 0.7 to 32 s | 11 to 45 ms, which includes its sync on a busy disk |

At 2,000 bookings/s, in four pairs of simultaneous runs, the SQL loops took 207, 190, 183 and 183 microseconds per booking
before, and 201, 206, 185 and 185 after. The monitor added 5 to 6, which is 1% of a core whatever the rate.

`bench/measure_disturbances.py` could not settle the p99 on that machine, whose idle p99 moved between 6 and 26 ms. Seven
of ten ratios were between 0.6 and 1.5. The long script had 2.1, the sort 3.3 and the range update 5.2. Those
were noise; see `disturbances.md`.
