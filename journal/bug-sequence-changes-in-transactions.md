# Sequences did not follow their transaction

Found by a model tester of transactions. Values repeated after `RESTART IDENTITY` and after a rolled back `COMMENT`.
`setval` ignored an uncommitted `ALTER SEQUENCE`, new limits could exclude the position, and `nextval` ignored
`lock_timeout`.

**Fix.** Every statement that changes how values are generated locks the sequence and makes its position part of the
transaction, as PostgreSQL does. Undoing any other change keeps the position.

At first a rollback then repeated the values drawn after such a statement. PostgreSQL does too, but the history checker
reported it as a broken guarantee. Each draw now also advances the states that a rollback may restore, unless a `RESTART`
or `setval`, which the rollback undoes, has moved the position. Rounding down to the old increment failed the checker
again, so the position is rounded up.

That still stopped at the old definition's last value, so a model tester repeated a value beyond it by retrying the change.
The position now becomes that value even outside the old limits: the sequence is exhausted, and continues after it once it
is extended. To save log records, the stored position is ahead by a sixteenth of the values drawn beyond the limit (a model
tester showed that a sixteenth of the whole distance grows exponentially with retries). One position
cannot record values on both sides, so a rolled back reversal of the direction is like a `RESTART`.

The refusal of `nextval` after an uncommitted `ALTER SEQUENCE` is gone, and a comparison with PostgreSQL replaces its
test.

**Tests.** `test_values_beyond_a_rolled_back_limit_stay_used`, `test_rollback_of_sequence_change_repeats_no_value`, `tests/sql/schema/sequence_changes.sql` and `tests/sql/test_session_schedules.py`.

A later model tester found that `currval` returned the value of a rolled back sequence for another session's new sequence, which had
got the same id. A rollback now discards the values of the ids that it frees (`tests/sql/test_session_schedules.py`).
