# The next CREATE TABLE replaced a table that a load had filled

Never released. After a large `CREATE TABLE AS`, the next `CREATE TABLE` made the first table vanish. The first run at 2 million rows found it; each test
had created only one such table, and nothing after it.

**Cause.** The catalog marked a table's id as used only when it created the table's first map. This table took over a staging map instead, so the next object
got the same id, and its `PutTable` counted as a rewrite.

**Fix.** `PutTable` also records the table's object id. Earlier logs replay as before, because each such id in them was already recorded.

**Test:** the script with `CREATE TABLE later` in `tests/cluster/test_large_statements.py`.
