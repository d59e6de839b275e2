# A foreign key error was not a recorded read

Suspected by a model tester from the code. A `SERIALIZABLE` transaction could learn from `23503` that a child exists,
roll back to a savepoint, and commit a write after the child was deleted.

**Fix.** The child behind the error is recorded as read.

The model that fixed this suspected the converse, which also reproduced: a `DELETE` or a key update that is rolled back to
a savepoint has shown that there were no children. While a savepoint exists, the searched range is now recorded as read.
So is a unique value that a write found free, which had the same anomaly.

A model tester of clients found the same for the row behind a duplicate primary key, which is now read too. If the snapshot lacks
that row, the statement fails with `40001`, as it does for a unique value.

A model tester of histories found a write skew that remained. If a load had left a stale index entry for the value, a concurrent `UPDATE`
back to that value wrote an equal entry, and the validation compares entries. The rows behind the entries are now recorded too, as in an index
scan. Test: `test_row_behind_a_stale_entry_that_an_undone_write_checked_is_validated`.

**Cost.** One more range read for each parent or value. Without an index on the foreign key, the range is the whole child
table, so any concurrent write to it fails the commit with `40001`. With an index on part of the key, so does a write to any row with the same
part, as a model tester of the fix showed. That is needed, because such a row can become a child without a change of its entry.

**Tests.** `test_child_behind_foreign_key_error_is_validated_at_commit` and the four after it.
