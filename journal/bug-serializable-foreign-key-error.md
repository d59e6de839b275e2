# A foreign key error was not a recorded read

Suspected by a model tester from the code. A `SERIALIZABLE` transaction could learn from `23503` that a child exists,
roll back to a savepoint, and commit a write after the child was deleted.

**Fix.** The child behind the error is recorded as read.

**Test.** `test_child_behind_foreign_key_error_is_validated_at_commit`.
