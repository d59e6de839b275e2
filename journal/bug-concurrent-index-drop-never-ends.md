# DROP INDEX CONCURRENTLY never ended beside overlapping transactions

Seen in the disturbance benchmark.

**Cause.** It needed an exclusive lock, and tried for only 8 ms at a time so that it delayed nobody.

**Fix.** It reverses an online build. One commit makes the index pending, with a staging table for its map: new queries
ignore it, and writers maintain it for the transactions that were open. After those have ended it is dropped like a
failed build. The statement waits for them, but it has committed by then, so a cancel or timeout only ends that wait.

Dropping the entries at once was rejected, because an open search for children would miss new rows.

**Cost.** Loads into the table are refused with a retryable error meanwhile. Several indexes and `CASCADE` are refused,
as in PostgreSQL.

**Test.** `test_concurrent_drop_ends_beside_overlapping_transactions`.
