# Describe returned the columns from before DDL

**Found** by a model tester, and listed as open since. After `ALTER TABLE ... ADD`, Describe of a prepared `SELECT *`
returned the old columns. PostgreSQL gives `0A000`.

**Cause.** Only Bind and Execute checked the plan.

**Fix.** Describe of a statement that returns rows makes Bind's check. So it also gives `25P02` in a failed transaction,
as in PostgreSQL. It stays open on the scan endpoint, which learns the catalog only at Execute.

**Cost.** One comparison of the plan's tables for each such Describe.

**Test.** `test_describe_reports_changed_result_columns`.
