# A rolled back restart advanced its sequence

Found by a model tester of the [earlier sequence fix](bug-sequence-changes-in-transactions.md), which caused the first
symptom. `TRUNCATE ... RESTART IDENTITY`, a refill and a rollback advanced the old sequence, and could exhaust it. Two
nested, rolled back changes of the increment repeated a value.

**Cause.** A draw inferred from equal positions that no restart had occurred. A restarted sequence can reach the old
position, and positions that are rounded to different increments differ without a restart.

**Fix.** The transaction records which of its changes a `RESTART` or `setval` belongs to. A draw advances only the states
saved after the last such change. A restart is a change of the position alone, which the log format already had.

**Tests.** `test_random_sequence_changes_repeat_no_value` and `tests/sql/schema/sequence_changes.sql`.
