# Sessions followed the old name of a renamed role

Found by a model tester of clients. After `ALTER ROLE ... RENAME`, `current_user` kept the old name, so a view that
filters by it showed the rows of a new role with that name. `SET ROLE` moved to that role, or lost its privileges.

**Cause and fix.** The session stored names and resolved them for each statement. It now binds a name to its role when
it is set. `current_user`, `session_user` and `"$user"` use the present name of that role.

**Test.** `test_session_keeps_its_role_after_rename`.
