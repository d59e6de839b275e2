# The migration guide dropped constraints, or stopped at triggers

Found by a model tester of the manual, on 405b6710.

**How it showed.** The guide's shortcut for a small database left it without foreign keys and `NOT VALID` constraints, and every command exited with 0. Its verification could not run then, and would
not have noticed. The full procedure failed in its load if the schema had a trigger, or a `CHECK` that calls a function, and left the foreign keys dropped.

**Cause.** Step 1 dropped the constraints, and only step 2, which the shortcut skips, added them again. Step 2 also defined what the verification needs. The test ran only the full procedure, on a schema
without functions.

**Fix.** Step 2 both removes and restores what a load cannot apply, now including triggers and such checks. The shared definitions are in step 1. The verification compares the constraints and triggers
of each table. It compares their names and states, and not their text, because the two catalogs print some expressions differently.

**Tests.** `test_each_variant_keeps_constraints_and_triggers` and `test_verification_names_a_missing_constraint` in `tests/cluster/test_migration.py`.

**A second model tester** found two more omissions. The guide copied a membership `WITH SET FALSE` as a full one, so its member could become a superuser. It also dropped the parameter defaults and limits of
roles, and the database's privileges, so a role with its own `search_path` read another table. The guide now leaves out such memberships, and copies those rules. `tests/cluster/test_migration_of_roles.py` has both.
