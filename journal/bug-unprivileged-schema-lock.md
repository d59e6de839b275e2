# A role without privileges could block its own revocation

Found by a model tester of clients. `BEGIN; DROP TABLE IF EXISTS missing` kept the schema lock, which every `REVOKE` and
all DDL need.

**Fix.** A statement that changes nothing releases the lock. So do the changes that every role may make: its own
password and its default privileges. These are kept as functions of the newest roles and grants, so they neither hide
nor overwrite a concurrent revocation, and the commit applies them under the lock.

Releasing the lock and failing the commit after any concurrent grant was rejected, because concurrent password changes
would fail each other.

A role that may create, alter or truncate a relation still holds the lock until its transaction ends.

**Test.** `test_unprivileged_statement_neither_blocks_nor_undoes_revocation`.
