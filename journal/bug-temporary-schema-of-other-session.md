# A role could use the temporary schema of another session

**Found by** a model tester of clients and roles. A role moved a temporary table with a trigger into the administrator's
temporary schema, captured its next `INSERT`, and became a superuser. A model tester of functions and triggers found that
`TRUNCATE` and `nextval` reached other sessions' objects, and that `COPY FROM` refused the session's own table.

**Cause.** A temporary schema grants `USAGE` and `CREATE` to `PUBLIC`, because its session may change its role. Only the
binder and `CREATE` asked whose schema it was. `COPY` bound its statement without the search path, which tells that.

**Fix.** An ordinary role has no privilege on another session's temporary schema, which also covers its functions and
types. No role can move an object there. Statements, loads and sequence functions that name such a relation share
`check_relation_session()`. As in PostgreSQL, a superuser can still drop one.

I did not refuse every catalog change in such a schema, as the tester suggested: a change of an enum, or
`DROP ... CASCADE`, must edit the temporary tables of other sessions.

**Cost.** `nextval` looks its sequence up in the catalog once more.

**Test.** The two tests of temporary objects in `tests/cluster/test_definer_roles.py`.
