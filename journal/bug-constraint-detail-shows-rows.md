# Constraint errors showed rows to a role without SELECT

Found by a model tester of clients. `UPDATE rates SET price = NULL` returned every column of a stored row in its detail.

**Cause and fix.** The details had no privilege check. On the primary they now follow PostgreSQL: without `SELECT`, a
`NOT NULL` or `CHECK` violation shows the columns that the statement assigns, and a unique or foreign key violation
shows no value. A row that a referential action changes is not shown to such a role either.

**Test.** `tests/sql/access/hidden_values.sql`.
