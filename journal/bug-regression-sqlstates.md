# Statements that PostgreSQL runs failed with another SQLSTATE than 0A000

**Found** by the comparison with PostgreSQL's regression SQL.

**Cause.** Predefined roles, system schemas, and catalogs and functions that SideDB lacks were reported as undefined.
`FOR UPDATE` through a view checked the user's privilege on the table, and none on the view.

**Fix.** Those names, and newer options of `GRANT`, give `0A000`; `to_regclass` and `to_regproc` still return NULL for
them. Locking checks privileges as reading does.

**Test.** `tests/sql/test_privileges.py` and `tests/sql/access/roles.sql`.

**Left.** Of the statements in 17 RC1's files, 9 on the primary instead of 65, and 16 scans instead of 46. On the primary,
five pass the comparison's timeout of 5 s and two the key size limit. One names a dropped column by its internal name, and
one evaluates the `WHERE` of a query with only a constant `HAVING`.
