# System catalogs

Clients discover a schema with SQL of their own, which changes with their versions, so the catalogs had to be relations
of a general executor. The options below were weighed by reasoning; only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| Where the rows are | Stored tables that DDL maintains; or rows generated from the `Catalog` for each statement | Generated. There is no second copy to keep consistent, and uncommitted DDL and pinned positions need no extra code |
| Executor on the scan endpoint | Table functions in DuckDB; or the primary's executor over an engine that has only a catalog | The primary's. Each relation and function is written once. The cost is that one scan cannot read both a catalog and a table |
| Text of expressions | The stored text; printing the bound tree; or printing the parse tree with the binder's types | The parse tree. Migration tools compare the text, and the bound tree has folded constants and lost `varchar` casts |
| Fields of a record from a subquery, which JDBC's key queries select | A row type for each column; or the function's identity in the type modifier | The modifier, which already passes through every subquery |

## Measurements

1,000 tables of 20 columns, each with three indexes, a sequence, a foreign key and a CHECK. Times are in milliseconds, on
a machine with a load average of about 80 on 32 cores, where scan workers run at idle priority. The psql rows are the
best of three runs and include its start; the SQLAlchemy rows are single runs.

| Operation | PostgreSQL 17 | Primary | Scan endpoint |
| --- | --- | --- | --- |
| `\dt` | 36 | 16 | 21 |
| `\d table` | 24 | 45 | 79 |
| `information_schema.columns` of one table | 24 | 49 | 96 |
| `information_schema.columns` of all tables | 1,719 | 323 | 387 |
| SQLAlchemy, all columns | 260 | 250 | 270 |
| SQLAlchemy, all indexes | 60 | 130 | 160 |

Reflecting the indexes first took 610 ms on the primary, against 90 ms. Row generation was the suspect, but all of
`pg_attribute` took 12 ms. The time went into an `IN` list of 1,000 OIDs that was searched for every row; such lists are
now hashed. An equality with a relation's OID generates only that relation's rows. A name or a join condition does not,
so queries of one table still grow with the schema.

`pg_get_viewdef` first returned the stored text, which is wrong after a rename. It now replaces the relation names.
