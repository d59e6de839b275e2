# An aggregate over an ordered window partition returned another partition's value

`sum(weight) OVER (PARTITION BY booking_id ORDER BY line_number ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)` was
wrong for 1,099,990 of 1,100,000 partitions, and took minutes. The comparisons with PostgreSQL had only small tables.

**Cause.** For an aggregate that depends on the order of its rows, DuckDB buffers each partition and sorts all partitions of a
hash group again, by a 16-bit partition number. It was slow because it copies its bind data, including a sort, for each partition.
It also reserves 2,048 rows for each partition that has more than 16.

| Option | Result |
| --- | --- |
| Finalize 2,048 partitions at a time | Right, but it keeps the second sort, the copies and the reservations |
| Drop `ORDER BY` in the translator | Changes the rounding of floats, and the order of lists when threads share a partition |
| Write the frame's end as a huge offset, which selects the segment tree | Sums floats pairwise, so it rounds differently from PostgreSQL |
| Aggregate the rows, which are already sorted, through DuckDB's `window` callback | Chosen: one state per thread, PostgreSQL's rounding, and only the public API |

With `ordered_partition_aggregation.cc`, the reproduction takes 3.7 s on a busy machine, including the cluster's start and the load.
Each task that gets rows of a partition aggregates all of it, so one huge partition is read once per task.

**The search for more of this kind.** `tests/cluster/test_scan_cardinality.py` compares 51 queries with PostgreSQL, locally and
distributed: windows, groupings, sorts, joins, subqueries, set operations and recursion, with 70,000 and with 1.1 million groups,
partitions or matches. It compares a hash of the streamed rows, because a checksum in SQL would change the plans. It found no other
wrong result.
