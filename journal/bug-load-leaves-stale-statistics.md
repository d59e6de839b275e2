# A load left the planner with outdated statistics

**Found** by a model tester, and listed as open since. After a load of 150,000 rows into a table of one row, a join that
needs 300 lookups started from the loaded table and failed with `54000` until the sample expired, after up to 60 s.

**Cause.** A sample expired only by time or by DDL.

**Fix.** The cache adds up the rows that were published since a table's sample. At a quarter of the table's rows it
samples again in the background. At four times them, a statement waits for that sample for up to 250 ms, as for a
table's first one. A table counts as at least 10,000 rows here.

Renewing after every publish was rejected: many small loads would sample a table continuously. So was waiting after
every publish, which would make each refresh of the night delay the transactions that join its table. A publish that is
not visible yet is not counted, because the sample would lack it.

**Cost.** One lookup of the shard map for each table of a join. The count comes from the recent publishes, which name no
table, so it can include other loads of the same period and renew a sample early. If the page servers need over 250 ms,
the first statements still use the old sample.

**Test.** `tests/unit/primary/statistics_test.cc`.
