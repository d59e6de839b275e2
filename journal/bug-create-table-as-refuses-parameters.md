# CREATE TABLE AS refused parameters

**Found** by a model tester, and listed as open since. `CREATE TABLE t AS SELECT $1` gave `42P02` or `08P01`. So did
`SELECT INTO`.

**Cause.** Utility statements were not bound at Parse, so their parameters had no types, and the execution got no
values.

**Fix.** If the query has a parameter, Parse binds it to infer the types. The execution passes the values on like any
query, also to scan workers. Such a statement is not cached, because it has no plan that would show DDL.

**Cost.** One more bind for such a statement.

**Test.** The end of `tests/sql/parameters.sql`, and `test_large_create_table_as_takes_parameters`.
