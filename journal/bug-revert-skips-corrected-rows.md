# The revert of a large UPDATE skipped its corrected rows

**Found by** a model tester of large writes.

**Effect.** A row that a transaction had changed while a large `UPDATE` was uncommitted kept the statement's effect after `loads revert`, which
listed no kept key.

**Cause.** Such a load has the precedence P - 1, so that its corrections in the publish record at P win. The revert took P - 1 too.

**Fix.** From cluster version 2 it takes P. The transaction of a large write has no other write, so nothing else is at P. It costs nothing.

**Wrong guess.** A comment in `add_seal_times()` says that the loads of statements take no hold, so I expected the case to pass already. Large writes
pass through a file source, and so have an identity and a hold.

**Test.** `test_revert_of_a_large_update_covers_its_corrected_rows` in `tests/cluster/test_revert_order.py`.
