# A large CREATE TABLE AS stored enum values without their sort key

A model tester of large writes found it. After `CREATE TABLE AS`, or the creation or refresh of a materialized view, over the row budget,
enum values printed correctly but equaled no label. `DELETE ... WHERE status <> 'paid'` then deleted the paid rows too.

Cause: `load_table()` built the staging table's layout by hand, without `Table::environment`. `EnumColumns` took a column without a
definition for one of another type, so the loader stored the parsed label with an empty sort key.

Fix: the layout comes from `make_staging_layout()`, like that of every other staging table. `EnumColumns` refuses each value of an enum
column that has no definition, so the same omission elsewhere fails instead of storing such values.

Stored values stay wrong. Correcting them on each read would put a catalog lookup into the decoding of every enum value, on both
endpoints, and index entries that were built from them would still be out of order. The changelog has the steps that find and rewrite them.

Cost: none.

Test: the three `enum` scripts of `tests/cluster/test_large_statement_results.py`.
