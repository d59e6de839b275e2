# A prepared scan read its literals in the current time zone

**Found by** a model tester of the scans.

**Effect.** After `SET TIME ZONE`, a prepared statement with a `timestamptz` literal selected other rows.

**Cause.** Each execution binds the statement again, and used the session's time zone for that.

**Fix.** The statement keeps the time zone of its preparation, for DuckDB and for the row executor.

**Test.** `test_prepared_statement_keeps_the_time_zone_of_its_literals` in `tests/cluster/test_scan_sessions.py`.
