# Scan cursors computed rows that were never fetched

**Found by** a model tester of the scans.

**Effect.** A cursor on the row executor buffered its whole result at `DECLARE`, and failed with 53200. A cursor on DuckDB
failed at `DECLARE` for a division by zero in its 40th row.

**Cause.** The row executor's engine lived for one call. DuckDB computes whole vectors, and a sort computes all of its input.

**Fix.** The portal owns the engine, the reader and the snapshot, so the row executor streams, also `WITH HOLD`. A data
exception before a cursor's first row moves it there. If it then exceeds the memory, it reports DuckDB's error.

**Open.** Once a cursor has started on DuckDB it cannot move, because the two executors order rows differently. An error can
then come about 1 MB of rows early. A test that is expected to fail shows it.

**Test.** `tests/cluster/test_scan_cursors.py`.
