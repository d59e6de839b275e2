# A foreign key did not find a parent that its statement had written

Found by a model tester of routines. It was a regression of [statement views](routine-visibility.md), and in no release.

**Symptom.** Under `REPEATABLE READ` and `SERIALIZABLE`, a foreign key to a `UNIQUE` column failed with `23503` if the statement ran in a view and had written the
parent itself: a cascading `UPDATE` of a table with a trigger, `INSERT INTO child VALUES (add_parent())`, or a `WITH` query that reads the table that it writes.

**Cause.** At those levels `ForeignKeyAccess::lock_parent` searches the unique index at the snapshot. That read ran in the statement's view, which hides the new entry.

**Fix.** The search leaves the view, so it reads the transaction's snapshot and all its writes. The other constraint checks were read for the same mistake. They decide
by the latest rows, and read the snapshot only to record a serializable read, or for a row that the transaction has not written.

**Cost.** One virtual call for each search at those levels, and two more in a view. Not timed.

**Test.** `test_foreign_key_finds_a_unique_value_that_its_statement_has_written` in `tests/sql/test_constraints_with_routines.py`.
