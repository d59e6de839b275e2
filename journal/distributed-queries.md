# Distributed queries

A query ran on one worker. On 28 machines with 200 million rows it used 2 to 5 of 160 cores, and was bound by that
machine's link. `docs/distributed-queries.md` describes the result, and `earlier-benchmarks.md` has the final figures. Figures
from "the shared machine" are CPU times on 32 cores that were fully loaded by other work, which inflates them.

## Which tree to split

| Option | For | Against |
| --- | --- | --- |
| The bound tree, printed as SQL for each fragment | Independent of DuckDB's internals | It has no join order, decorrelation or column pruning, and the splitter needs all three. Each fragment would parse, bind and optimize |
| DuckDB's optimized plan, planned again by each worker | Only the statement and the estimates travel | Each fragment repeats all planning: `SELECT 1` alone costs about 2 ms. Plans that differ between workers give wrong answers |
| **DuckDB's optimized plan, serialized** | Only the coordinator decides, and a fragment is self-contained | Serialization drops estimates and join filters, and binds functions again |

Only the third was built. The plan is cut after DuckDB's passes and before the engine's own rules, which then run on each
fragment and so need no serialization. Estimates travel beside the plan, and join filters are derived after the cut. The
expressions that the primary's evaluator computes travel as trees that name their functions.

The risk of binding again did not appear. With every scan divided, the existing comparisons with PostgreSQL passed at once,
and PostgreSQL's regression SQL had no wrong answer and no internal error among 6,171 equal results.

## Materialized outputs instead of pipelines

A pipelined exchange cannot replace a producer without knowing which of its rows were consumed, and the order of a parallel
scan is not repeatable. It also needs all its fragments running at once, which deadlocks against any limit on threads.
With complete outputs and consumers that pull, both problems vanish, and the size of an input is known when its consumers
are planned. So the final phase of a small grouping is one local fragment, and that of a large one is 40, without any
estimate of the number of groups. The price is that stages do not overlap: a grouping into 582 million groups took 1.2 s
to partition and then 2.4 s to merge.

Consumers may read different attempts of one producer only if both put the same rows into each bucket. That fails for a
key such as `random()`, a floating-point sum or a `row_number()` with ties, so such stages are marked, and the loss of one
of their outputs discards all of the consumer's. Without that rule the test returned 120,085 rows instead of 120,000.

Backups are split by key range over the next workers in order of preference. An attempt is accepted only if none of its
ranges has been done, so the first finished backup cancels the original. A tree of attempts that could still use the
original was rejected as much more code for a gain of at most one backup's duration.

## Aggregate states

The partial phase exports a state's bytes as a `STRUCT` of integers, and the final one calls the aggregate's own `combine`.
That covers every aggregate with a plain state, including the statistical ones, with exactly the arithmetic of several
threads. The exchange stores each word as a difference from its minimum, so the upper half of a 128-bit sum takes no
space: a row of query 3 (a customer, a sum and a count) takes 7.3 bytes instead of 32.

At first each fragment merged its threads' tables with DuckDB's hash aggregate. Now it sends them as they are. That sends a
group up to `thread_count` times, but saves a second hashing of every group. It was not measured by itself.

A `DISTINCT` aggregate can be divided once its rows are partitioned by the argument. That is wrong with several grouping
sets, because a coarser set merges partial groups that share arguments. The random queries found it only with further
seeds.

Rows are partitioned chunk by chunk into blocks of about 50 rows, without staging buffers for each bucket. Those would have
cost 40 x 16 KiB for each column, thread and fragment.

## The cost of a fragment

CPU ms of all scan workers for one query, with 40 workers of one thread on the shared machine:

| Query | `count(*)` | 1 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| First version, 8 million rows: one worker / 40 | 7 / 127 | 148 / 512 | 118 / 727 | 131 / 1,226 | 13 / 188 |
| Later, 12 million rows: one worker / 40 | 11 / 89 | 190 / 312 | 131 / 500 | 161 / 1,050 | 16 / 120 |

So a fragment costs about 2 ms (3 before), against a goal of 1. In between, a fragment lost its catalog request, its read
lease and the pool job that destroyed it. The table scan changed too, and the load differed. The rest of the profile is
flat: a third is the kernel's wake-ups and sockets, and a third is DuckDB's connection, deserialization and pipelines, all
on cold caches.

Query 4 costs 22 ms a fragment, because each builds DuckDB's hash table of 100,000 voyages and interns their strings. A
join that indexes the broadcast columns directly, with a dictionary in the exchange, should remove most of it. It was not
built. Query 3 pays for its partial groups, which each worker sends for most customers.

With 200 workers as processes on the quiet machine, and 4 million rows, `count(*)` in 200 fragments took 31, 36 and 39 ms in
three series of 20 runs, against 8-9 ms on one worker. Query 1, forced to 264 fragments, took 66 and 70 ms against 59.

Timers were a cost of their own with 40 concurrent queries, at about 30 µs a wake-up. So a waiting root backs off to
500 ms, and a stage probes its workers only when few fragments are left.

## Queries that were not tuned to

TPC-H at scale 2 with 4 workers of 2 threads, on the shared machine, one run each. All 22 answers equal those of one worker.
The CPU of workers and page servers was 0.7 to 1.4 times one worker's for 16 queries, and 1.5 to 2.1 times for queries 3, 4,
5, 7, 14 and 21. Those broadcast 60,000 to 1.4 million rows, or partition a join. `count(DISTINCT x)` beside another
aggregate partitions all rows, and cost 2.4 times.

## Wrong guesses and what is left

- Destroying a DuckDB connection was assumed to wait for its tasks. A fragment's result collector shares the context, so an
  abandoned fragment leaked it, and a late task could crash the worker. The tests did not notice, because other workers took
  over. The figures on separate machines are from before that fix.
- More requests in flight were expected to speed up the scans on 58 machines, whose workers were 80-87% idle. Three times
  as many changed nothing: the page servers' links were the limit.
- A bucket for each member made a grouping take 5.5 s instead of 3 to 4 once 2 of 40 workers were dead, because two workers
  got two buckets. Buckets are now counted by live workers.
- A worker that dies during the second stage of a large exchange takes its bucket and a part of every other bucket's input.
  The stage then starts again, which added 2 to 3 s to a query of 5.5 s, and 3.7 s to one of 3.2 s. Finer buckets, and consumers that copy their
  inputs first, would shorten that.
- In a rehearsal without bookings, 40 analysts finished their series in about 40 s. Beside bookings the budget left their
  workers 15 to 21 of 160 cores, so the goal of 3 billion rows/s is missed by a factor of 4 to 5. At the measured 27-30 ns of
  worker CPU a row, it needs 80 to 90 cores.
- An input's size is known before its join starts, but the choice between broadcasting and partitioning still rests on the
  estimate.
- A broadcast goes through the coordinator's link, once for each worker.
- A selective scan by a secondary index is divided like any other, because the plan does not know that an index will be
  used.

## A crash after an abandoned fragment

A scan worker died in a test run, and left only the kernel's message. Its address was in the constructor of a routine's
evaluator. DuckDB 1.4.3's collector of a materialized result holds a shared pointer to the client context, so closing an
interrupted fragment's connection did not destroy the context. Its memory leaked, and a task that started later read the freed
routines. Closing now calls `ClientContext::Destroy()`. A first regression test passed without the fix, because the collector's
state exists only after some tasks have run.
