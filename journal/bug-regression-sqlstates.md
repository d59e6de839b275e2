# Statements that PostgreSQL runs failed with another SQLSTATE than 0A000

**Found** by the comparison with PostgreSQL's regression SQL.

**Cause.** Predefined roles, system schemas, and catalogs and functions that SideDB lacks were reported as undefined.
`FOR UPDATE` through a view checked the user's privilege on the table, and none on the view.

**Fix.** Those names, and newer options of `GRANT`, give `0A000`; `to_regclass` and `to_regproc` still return NULL for
them. Locking checks privileges as reading does.

**Test.** `tests/sql/test_privileges.py` and `tests/sql/access/roles.sql`.

**Later.** `has_column_privilege` returns NULL for the internal name of a dropped column (`tests/sql/schema_changes.sql`), and a
query with only a constant `HAVING` [reads no rows](bug-unneeded-value-errors.md).

**Left.** Of the statements in 17.10's files, 7 on the primary instead of 65. Two pass the documented key size limit, which
PostgreSQL meets by compressing the key. Five joins examine or return hundreds of thousands to 100 million rows, and pass the
comparison's own timeout of 5 s.

**Scans.** Most of their statements were the comparison's mistakes: it sent them `currval` and `lastval` without the session's
`nextval`, row locks, and a query followed by DDL. It no longer does. One was a bug: `variance` of numerics near the largest value
gave 22003 for its squares, and now gets the row executor's `0A000` (`REFUSED_QUERIES` in `test_scan_shapes.py`). In 17 RC1's
files, two joins of 750,000 and 1.5 million rows remain, which pass the timeout of 5 s.

**The comparison then skipped too much**, such as every query with a second statement. It now sends each query to the scan endpoint, and
asks a read-only session of PostgreSQL where that session must differ. A model that reviewed this found texts such as `SELECT 1; BEGIN`
counted as writes, which hid the later queries of their transaction; they no longer are. The documented setup had created no index, because
it named operator classes. With the indexes, one more window query differs in the order of its peers, and is excluded.

**The joins past the timeout are only slow.** With a `statement_timeout` of 300 ms, each of seven ended after 0.3 s. Under the default row
budget, five fail with `54000` and two finish. Three of the five have an `OR` over both tables, from which PostgreSQL derives a filter for each.
[The counts after the fixes](component-measurements.md#postgresqls-regression-sql) are recorded separately.
