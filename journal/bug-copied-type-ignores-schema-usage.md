# %TYPE ignored the privileges of its table's schema

**Found** by a model that tried to reproduce a tester's note, that a column can use an enum of a schema without `USAGE`. That had been fixed. Of 26 ways to name an object of such a schema, compared with PostgreSQL,
three passed: `%TYPE` in a parameter, `%TYPE` in a variable, and a parameter type of `PREPARE`. None shows more than the system catalogs do.

**Cause.** The check looked at the resulting type, which for `%TYPE` does not tell the table.

**Fix.** `resolve_permitted_type()` checks the named relation, for parameters, results and variables. `PREPARE` is unchanged: the gateway prepares a resumed session's statements again, possibly under another role.

**Test.** The end of `tests/sql/access/roles.sql`.
