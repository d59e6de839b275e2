# Temporary tables exhausted the memory of all log nodes

**Found.** By a model tester of the limits. Temporary tables of 100 columns took every log node to 1.7 GiB in two minutes.

**Cause.** For the catalog of its next checkpoint, a node kept every change since the last one in parsed form, at 20 times its size in the log.

**Fix.** It keeps only the ranges of the log that contain changes, joined if they are less than 256 KiB apart, and reads them again. That runs
beside the application of new records, which scans wait for. After 20,000 such tables the nodes peaked at 143-149 MiB.

Keeping the serialized changes would have had no bound either. Keeping some earlier catalogs would have tied checkpoints to their positions, and
multiplied the memory of a large catalog.

**Cost.** With constant DDL, a node reads its whole log once more. A damaged entry in such a range now stops that node's truncation until its repair.

**Test.** `test_temporary_tables_take_no_memory_on_log_nodes`.
