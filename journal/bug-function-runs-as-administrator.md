# A `SECURITY DEFINER` function ran as the administrator, or as a later owner

**Found by** a model tester of clients and roles, in three ways. A role's function dropped a second one that the same
statement then called. A scan called a dropped function at its pinned position, after 1,000 other dropped objects had
displaced its entry. And a scan ran an old body after the administrator had taken over a harmless replacement. Each time
a role with only `LOGIN` read a forbidden table.

**Cause.** The body came from the plan, but each call looked the owner up in the newest grants. An object without an
entry counted as the administrator's, and a function without one as executable by `PUBLIC`.

**Fix.** The owner is stored with the body, and `OWNER TO` and `REASSIGN OWNED` write a new definition. Every view and
function has an entry, and one without an entry has no owner and no grants; see [the options](missing-access-entries.md).
At an earlier position the function runs as its owner of that time, and its present owner needs each privilege too.

**Wrong guess.** I first planned to run as the present owner and to check the earlier one in addition. But a superuser
skips the earlier check, and statements such as `pg_terminate_backend` ask only whether the current role is one. So the
body's own owner must be the current role. My first test of a replaced body used a cursor, and showed nothing: `DECLARE`
already ran the function. It now pauses the statement at an advisory lock.

**Cost.** Two appended fields. The first term of the new version fills them, and so does the restore of an older archive.
The administrator's `CREATE VIEW`, `CREATE FUNCTION` and `CREATE TYPE` now copy the grants once, as those of other roles did.

**Test.** `tests/cluster/test_definer_roles.py` and `tests/unit/catalog/access_upgrade_test.cc`.
