# A role without privileges could block its own revocation

Found by a model tester of clients. `BEGIN; DROP TABLE IF EXISTS missing` kept the schema lock, which every `REVOKE` and
all DDL need.

**First fix.** A statement that changes nothing releases the lock. But a role that may create, alter or truncate a
relation could still hold it for any time.

**Cause.** `ChangeAccess` replaces whole entries. Without the lock, the holder's earlier `GRANT` would undo a `REVOKE` at
its commit.

**Fix.** Every change of an existing role or grant is kept as a function of the newest ones. It runs again whenever another
transaction has changed them, for the last time under a lock that only commits hold. Statements that cannot leave a
reference to a dropped role therefore need no schema lock: `REVOKE`, `DROP OWNED` and `ALTER ROLE`. Nor does
`ALTER DEFAULT PRIVILEGES`, because `DROP ROLE` removes the entries that were committed beside it.

An owner can grant itself its privileges again, and `REASSIGN OWNED` needs the lock. So the session of a role that cannot
log in is terminated if it holds the lock and another has waited for a second.

A model tester of this fix let a demoted superuser commit its earlier `ALTER ROLE ... SUPERUSER`. So each run of the function
also checks its author's rights, and the commit fails if they are gone. Another model tester found that a change of the current
role's own password, after `SET ROLE`, still lacked that check.

**Rejected.** Failing a commit after any concurrent grant: password changes would fail each other. A separate lock for
grants, held until the end of the transaction: an owner takes it with one `GRANT`. Terminating every holder that blocks a
superuser: an unrelated `GRANT` would end a long migration.

**Still open.** DDL and `GRANT` wait for any open schema change. Concurrent DDL needs object ids that are allocated outside
the transaction, and a lock for each name and dependency.

**Tests.** `tests/sql/test_concurrent_revocation.py` and `test_unprivileged_statement_neither_blocks_nor_undoes_revocation`.
