# postgres.js never prepared an outdated statement again

**Found** by a model tester of clients. After `ADD COLUMN`, a prepared `SELECT *` failed for as long as its connection lasted.

**Cause.** That driver discards a statement only if its Bind fails, as it does in PostgreSQL. The primary checked the plan at Execute.

**Fix.** Bind checks the plan of a statement that returns rows too. It takes no lock, so DDL between Bind and Execute can still fail
one Execute; the next Bind then fails. Waiting there would make each Bind a coroutine on the path of all transactions.
That was not tried, and `test_bind_waits_for_a_schema_change` is expected to fail.

**Left.** The scan endpoint learns the catalog only when an execution pins its position, so it still fails at Execute.
`test_bind_of_a_scan_reports_changed_result_columns` is expected to fail. So is `test_describe_reports_changed_result_columns`, for a lead
of a model tester: Describe returns the old columns. No row is returned with them, so no fix was tried.

**Test.** `test_bind_reports_changed_result_columns`.
