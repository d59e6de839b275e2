# A large write failed for a conflict that no longer existed

**Found by** a model tester of histories: three large inserts got `23505` for a key that another session had inserted and deleted again. A model tester of large
statements showed the same for a unique index and for both sides of a foreign key (`23503`).

**Cause.** The primary checks each commit against a sealed load as it arrives, and the first violation was final. But a statement takes effect only at its commit.
Clients do not retry `23505`.

**Fix.** For a statement's load, such a violation only outdates the seal, as a removal from a table without a foreign key index already did. At the commit the driver
seals and checks again, and reports the violation if it still exists. After five outdated checks the client gets `40001`. `sidedb load` keeps its documented error.

Remembering the conflicts and testing them again at the publish would avoid the second check, but needs new state in the hold for each kind of constraint.

**Cost.** A commit that meets such a conflict repeats the load's constraint check, also if it then fails, and that needs all replicas of the table.

**Test.** `tests/cluster/test_large_write_transient_conflicts.py`.
