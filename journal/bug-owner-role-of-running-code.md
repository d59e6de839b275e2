# Refreshes, cascades and commits used the wrong role

**Found by** a model tester of clients and roles, and by one of functions and triggers.

| Effect | Cause |
| --- | --- |
| A materialized view's query called `set_config('role', 'none', true)`, and went on as the superuser who refreshed it | The refresh selected the owner through the parameter `role` |
| A child's `BEFORE` trigger ran as whoever changed the parent row | The action of a foreign key did not change the role |
| A `GRANT` or `ALTER ROLE` in a `SECURITY DEFINER` function failed at the commit with `42501` | The commit asked whether the login role could still `SET ROLE` to the function's owner |

**Fix.** `SessionAuthorization` has one stack of definer roles, which only a `DefinerScope` changes. While it is not empty,
`role` and `session_authorization` cannot be set. Functions, refreshes and the actions of foreign keys use it, and the
commit's check starts from its top.

**Cost.** Entering and leaving a scope each parse the session's parameters again. So an action enters one only if it can
run code: a trigger, a check that calls a function, or `SET DEFAULT`.

**Test.** `tests/cluster/test_definer_roles.py`, and the cascade in `tests/sql/test_unprivileged_role.py`.
