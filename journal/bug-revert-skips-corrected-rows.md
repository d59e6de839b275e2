# The revert of a large UPDATE skipped its corrected rows

**Found by** a model tester of large writes.

**Effect.** A row that a transaction had changed while a large `UPDATE` was uncommitted kept the statement's effect after `loads revert`, which
listed no kept key.

**Cause.** Such a load has the precedence P - 1, so that its corrections in the publish record at P win. The revert took P - 1 too.

**Fix.** From cluster version 2 it takes P. The transaction of a large write has no other write, so nothing else is at P. It costs nothing.

**Wrong guess.** A comment in `add_seal_times()` says that the loads of statements take no hold, so I expected the case to pass already. Large writes
pass through a file source, and so have an identity and a hold.

**Superseded.** [Another fix](bug-load-of-a-statement-was-revertible.md), made at the same time, takes no hold for the load of a statement, so such a revert is now refused. The two tests contradicted each other, and this
one is deleted. The correction still applies to holds from before the upgrade. `test_load_of_a_statement_cannot_be_reverted` checks the refusal.
