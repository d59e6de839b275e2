# A dump revoked a default privilege that nobody had revoked

**Found by** a model tester of functions and triggers. After `ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS`, `pg_dump`
wrote a `REVOKE ALL ON FUNCTIONS FROM PUBLIC`, which SideDB refuses and PostgreSQL applies.

**Cause.** An entry of `pg_default_acl` for all schemas lists the complete privileges. Ours added the creator's built-in
ones, but not those of `PUBLIC`.

**Fix.** It adds all built-in privileges of the kind. That has no cost.

**Test.** The end of `tests/sql/access/roles.sql`.
