# Joining a large table with a small one on many workers

**Problem.** Query 4 of the night joins `shipments` with 100,000 voyages. In a profile of 20 million rows on 40 workers, the exchange functions took
a seventh of the fragments' CPU, far more than query 3's partial groups explain. The join was partitioned instead of broadcast, so every shipment crossed an exchange.

**Cause.** A table's estimated rows were its stored versions. Bookings update `voyages` thousands of times a second, so its estimate passed a fortieth of `shipments`
within seconds. The estimate now counts the keys of memtables, and the middle of the bounds that compaction already has for the runs.

**The broadcast was no cheaper.** Each of 40 fragments built DuckDB's hash table of all voyages: it partitioned the rows, copied each string to a heap, gathered them into
an array, and the grouping then interned the strings again. In a profile with 10 workers of the same size, that join was about a quarter of the fragments' CPU.

| Option | Verdict |
| --- | --- |
| Aggregate by `voyage_id` below the join | Reasoned only. A worker has 500,000 rows for 100,000 groups, so it would cost what query 3 costs, which is more than a probe |
| Keep the table between queries | Reasoned only. `voyages` changes with every booking |
| **A join operator of our own for small inputs** | Built: `lookup_join.cc` |

The operator keeps the build side in flat columns, indexes dense keys by an array and others by a hash map, and chains duplicates. Strings are interned once and leave as a
dictionary vector, which the grouping numbers by one array lookup. It cannot spill. So the coordinator sends the producers' exact row count and uncompressed size with each input,
and a fragment uses the operator only if they fit into a sixteenth of its memory. Compressed bytes would not do: a constant column takes none.

**Result.** Profile samples of the exchange and the join per billion scanned rows of the whole mix, one night each on a busy machine: 590 when partitioned, and 420 with
the lookup join, of which about 130 are query 3's exchange. The fragments' total went from 3,650 to 3,430, although the second night ran under three times the load average.
What remains is two cache misses a row, for the key's row and the row's string, and decompressing and interning 100,000 strings in each fragment.
