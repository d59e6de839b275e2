# Sequences did not follow their transaction

Found by a model tester of transactions. Values repeated after `RESTART IDENTITY` and after a rolled back `COMMENT`.
`setval` ignored an uncommitted `ALTER SEQUENCE`, new limits could exclude the position, and `nextval` ignored
`lock_timeout`.

**Fix.** Every statement that changes how values are generated locks the sequence and makes its position part of the
transaction, as PostgreSQL does. A rollback of such a statement therefore also takes back the values that the same
transaction drew after it. Undoing any other change keeps the position.

The refusal of `nextval` after an uncommitted `ALTER SEQUENCE` is gone, and a comparison with PostgreSQL replaces its
test.

**Tests.** `tests/sql/schema/sequence_changes.sql` and `tests/sql/test_session_schedules.py`.
