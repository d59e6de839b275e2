# A grant or password took effect before it was durable

**Found.** By a model tester of the log. A session read a table under a `GRANT` that a failover then lost.

**Cause.** Replies waited for the last change of a definition, which did not include roles and grants. Logins waited for
nothing.

**Fix.** A change of roles or grants counts as such a change. A login waits until it is durable, and until the log nodes
have confirmed the primary. Of the other catalog changes, sessions see only sequence positions and published rows, for
which they already waited.

**Cost.** One round trip to the log nodes per login, except the administrator's.

**Test.** `test_roles_and_grants_take_effect_only_when_they_are_durable`.
