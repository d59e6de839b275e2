# An export beside TRUNCATE exited with 1

**Found** by a model tester, and listed as open since. It printed "table with id 10 does not exist", although a retry
succeeded.

**Cause.** The export reads the table's map id from the catalog, and then creates a hold on it. A `TRUNCATE` or rewrite
in between replaces that map.

**Fix.** That refusal of the hold is `40001`, so the exit code is 75. After a `DROP`, the retry exits with 1.

**Cost.** None.

**Test.** `test_export_of_a_table_that_is_truncated_before_its_hold_can_be_retried`, whose proxy runs the `TRUNCATE`
between the two steps.
