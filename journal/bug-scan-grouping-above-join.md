# A grouping above a large join failed instead of spilling

**Found by** a model tester of analytic SQL. Release 0.2.0 had it too.

**Effect.** With 256 MiB and two threads, a join of two tables of 2 million rows below a `GROUP BY` gave 53200 in a single session.

**Cause.** A hash join reserves up to 81% of the memory before the grouping above it exists, and keeps its table pinned while it is probed.
The grouping needs up to half of the memory to spill.

**Fix.** A query or fragment that finds no buffer left starts again, and each operator then reserves at most a quarter of the memory.
That alone still failed for 6 million rows, so the grouping then also has half as many partitions.

**Rejected.** That limit for every query would make joins spill that fit today.

**Cost.** Such a query runs twice, and so does one that never fits.

**Test.** `test_grouping_above_a_large_join_spills`.
