# Scan cursors computed rows that were never fetched

**Found by** a model tester of the scans.

**Effect.** A cursor on the row executor buffered its whole result at `DECLARE`, and failed with 53200. A cursor on DuckDB
failed at `DECLARE` for a division by zero in its 40th row.

**Cause.** The row executor's engine lived for one call. DuckDB computes whole vectors, and a sort computes all of its input.

**Fix.** The portal owns the engine, the reader and the snapshot, so the row executor streams, also `WITH HOLD`. A data
exception before a cursor's first row moves it there. If it then exceeds the memory, it reports DuckDB's error.

**After the first row**, the two executors may order rows differently. So a cursor keeps a count and an order-independent
checksum of the rows that it has sent, and an unstarted plan for the row executor. After an error, that plan skips as many
rows. If their checksum is equal, the cursor continues there. If not, the query leaves their order open, so the failing row
may be the next one, and the error is reported.

**Cost.** A cursor that outlasts its first fetch is planned twice. A real error comes later, after the replay; without a row
order, at most 100,000 rows are replayed.

**Test.** `tests/cluster/test_scan_cursors.py`.
