# An online index build beside TRUNCATE reported an internal id

**Found** by a model tester of clients, who saw `42P01` "table or index with id N was dropped" from `CREATE INDEX CONCURRENTLY` beside
other DDL.

**Cause.** The build holds no table lock while loaders copy the rows, and checked the table's definition only after a successful copy.

**Fix.** It checks after a failed one too, and gives the retryable `40001` that names the table.

**Test.** `test_build_whose_table_is_truncated_can_be_retried`.
