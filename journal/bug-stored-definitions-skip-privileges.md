# Views, defaults, checks and trigger conditions skipped privilege checks

**Found by** a model tester of clients and roles, and by one of functions and triggers.

| Effect | Cause |
| --- | --- |
| A view called a function of a schema without `USAGE` | Each kind of definition had its own check, and that of views covered only relations |
| A column or parameter had an enum of such a schema | Type names outside expressions were not checked |
| A default or `CHECK` kept calling a function after `REVOKE EXECUTE` | Only the DDL checked it |
| A writer's own `length(varchar)` replaced the built-in one in a trigger's `WHEN`, and a writer without `USAGE` was refused | The stored text was bound as an ordinary statement |
| A `regclass` literal in a parameter's default named another schema's sequence | It is stored as a name |

**Fix.** Every stored text passes through `qualify_names_with_oids()`, which now checks what its binding requires. That
includes a name that the user writes with an OID qualifier, which the binding had taken for stored text. A call from a
stored definition checks `EXECUTE` when it runs. A trigger's condition is bound as stored text. An unqualified `regclass`
literal in a parameter's default or a trigger's condition is refused.

I did not check `EXECUTE` at every call. A statement's own calls are checked before it starts, as in PostgreSQL, and one
that changes its role halfway would then fail.

**The check of the whole kind.** `tests/sql/test_unprivileged_role.py` combines each kind of object with each way to use
it, for a role without `USAGE` and for one without the object's privilege, and compares both endpoints with PostgreSQL.
Its first run found three more gaps: a table's row type as a parameter, and PL/pgSQL variables of an enum or a `%ROWTYPE`.
It also showed a difference that stays: PostgreSQL needs no `EXECUTE` for a view's column that the query does not read.

**Open.** A qualified `regclass` literal in those two positions does not follow a rename. A `CHECK` or an index keeps
calling an extension's function after `REVOKE EXECUTE`; such a function only computes a value from its arguments.

**Cost.** One privilege check for each call from a stored definition.

**Test.** That file, and `tests/cluster/test_definer_roles.py`.
