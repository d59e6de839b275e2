# A load took its defaults from a sequence of another database

A model tester of large writes found it. In a created database, a load filled a `numeric` or `text` column with `DEFAULT nextval('s')` from the
default database's sequence `s`. Values repeated, and the other sequence advanced.

Cause: the driver bound the default in the catalog of the whole cluster, where a name denotes an object of the default database. Integer columns
store the sequence's id, so they were right.

Fix: it binds the default in the table's database.

Cost: one copy of the catalog's maps for each table of a load.

Test: `test_default_uses_the_sequence_of_its_own_database` in `tests/cluster/test_large_statement_results.py`.
