# A read-only transaction could not write a temporary table

**Found** by a model tester, and listed as open since. Writes, row locks, `COPY FROM`, `nextval` and `setval` gave
`25006` on temporary objects, which PostgreSQL allows.

**Cause.** The check looked only at the kind of statement.

**Fix.** It now looks at the tables that the plan writes or locks, and at the sequence. The statements of triggers and
functions have their own checks, and a foreign key cannot link a temporary table to a permanent one.

**Cost.** None outside read-only transactions.

**Test.** `tests/sql/read_only_transactions.sql`, and `test_read_only_transaction_copies_into_a_temporary_table`.
