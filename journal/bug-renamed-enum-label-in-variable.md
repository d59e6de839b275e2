# A routine stored an enum label that had been renamed

**Found** by a model tester of SQL. A function held a value in a variable while `RENAME VALUE` committed, and then inserted it. No query matched that row.

**Cause.** A value is its sort key followed by its label, and values compare bytewise. A variable outlives the plan that produced its value.

**Fix.** A value gets the labels of each plan that it enters: as a parameter of a routine's statement, and as a routine's result, also inside arrays and records. Resolving it only when a row is written, as the tester suggested, would have left
`chosen = 'ship'` false. Converting the variables once after DDL would have missed the later elements of a `FOREACH`, and a caller that was bound before the rename. A cursor `WITH HOLD` still shows the labels of its commit.

Probing that fix found two more ways: the conversion of a `FOREACH` element to text, and a variable that outlives the rollback of its `ADD VALUE`. PostgreSQL forbids the use of an uncommitted label; here the read of that variable gives `22P02`.

**Test.** `test_enum_variable_follows_a_renamed_label`, `test_enum_variable_cannot_store_a_label_that_was_rolled_back`, and `tests/sql/changed_definitions.sql`.
