# The migration steps depended on the source's output formats

**Found by** a model tester of the operator's tools.

**Effect.** From a PostgreSQL database with `IntervalStyle = sql_standard`, the documented steps stored `-1 day -2 hours` as
`-1 days +02:00:00`. With `DateStyle = 'SQL, DMY'` the load refused every date.

**Cause.** The export set only the encoding, whereas `pg_dump` also sets the formats.

**Fix.** The export and the verification set the styles of dates, intervals, floats and `bytea`. The page also says that a
`NOT VALID` constraint with violating rows is added after the load, which refuses such rows with an error.

**Test.** `tests/cluster/test_migration.py` runs the page's commands.
