# A `MERGE` with `SET (a, b) = ...` ended the node

**Found** by a model tester of clients. Any role could end the primary or a scan worker with it. Release 0.2.0 refused it with `0A000`.

**Cause.** The parser [attaches the right side](bug-multiple-column-assignment-memory.md) of such an assignment afterwards. It took every
`WHEN` clause of a `MERGE` for a list of assignments, but that of an `INSERT` has column names without values.

**Fix.** Only `UPDATE` clauses are visited. The other two lists, of `UPDATE` and `ON CONFLICT`, always have values.

**Test.** `test_merge_with_a_multiple_column_assignment`.
