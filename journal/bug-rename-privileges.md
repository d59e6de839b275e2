# Renames and catalog lookups skipped privilege checks

Found by a model tester of clients. As in PostgreSQL, renaming a relation now also needs `CREATE` on its schema, and
`REASSIGN OWNED` of a schema needs `CREATE` on the database. A qualified `regclass` name needs `USAGE` on its schema,
and all views of `information_schema` show only what the role may use.

**Test.** `tests/sql/access/hidden_values.sql`.
