# The violations of a large write had the messages of a file's load

The comparisons with PostgreSQL found it in their first run under `force_offload`. A duplicate primary key gave `key (id)=(1) already exists in
table "parts"` and named no constraint in the error's fields, by which drivers tell violations apart. Other messages began with `the query's
result, line 1:`, and an omitted `NOT NULL` column was one that "the header lacks".

Cause: the load reported its errors as it does for a file.

Fix: a load with a statement uses the primary's errors for a duplicate primary key and for `NOT NULL`, and its records have no location.

Cost: none.

Test: `test_violation_has_the_message_and_fields_of_postgres` in `tests/cluster/test_large_statement_results.py`, and `make offload-test`.
