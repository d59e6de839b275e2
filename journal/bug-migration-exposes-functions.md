# The migration guide gave every role the administrator's functions

**Found by** a model tester of the manual. After the guide, a role without grants called a `SECURITY DEFINER` function that
the source had revoked from `PUBLIC`, and it ran as `sidedb`.

**Cause.** The guide dumped with `--no-owner --no-privileges`. That removes access to tables, but adds access to functions.

**Fix.** The guide creates the roles and memberships, and keeps owners and privileges in the dump. It generates the
statements from `pg_roles`: the output of `pg_dumpall --roles-only` has attributes and `GRANTED BY` clauses that SideDB refuses.

**Cost.** Passwords must be set again. A source with column privileges or grant options now needs an edit of `schema.sql`.

**Test.** `test_migration_keeps_roles_owners_and_privileges`.
