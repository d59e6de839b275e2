# A role without privileges could block its own revocation

Found by a model tester of clients. `BEGIN; DROP TABLE IF EXISTS missing` kept the schema lock, which every `REVOKE` and
all DDL need.

**Fix.** A statement that changes nothing releases the lock. So do the changes that every role may make: its own
password and its default privileges. These are kept as functions of the newest roles and grants, so they neither hide
nor overwrite a concurrent revocation, and the commit applies them under the lock.

Releasing the lock and failing the commit after any concurrent grant was rejected, because concurrent password changes
would fail each other.

A role that may create, alter or truncate a relation still holds the lock until its transaction ends. Two small
changes were traced through the code, and not built:

- A superuser's role and grant changes skip the lock. But `ChangeAccess` replaces whole entries, so the holder's earlier
  `GRANT` would undo the `REVOKE` at its commit, and its new table could belong to a dropped role.
- Roles and grants get their own lock. That helps against `TRUNCATE` only: an owner takes it with one `GRANT`, and
  `CREATE TABLE` needs it for the owner and the default privileges.

A fix needs object ids that are allocated outside the transaction instead of from `Catalog::last_object_id`, a lock for
each name, role and object's grants, and a check in `Catalog::apply()` that the referenced roles still exist.

**Test.** `test_unprivileged_statement_neither_blocks_nor_undoes_revocation`.
