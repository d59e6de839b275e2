# DDL that waited for other DDL blocked its table's readers

Suspected by a model tester from the code. `ALTER TABLE` locked its table and then waited for the schema lock, so an
open transaction with DDL on any table stopped the readers of this one.

**Fix.** After 20 ms the statement releases the table and waits for the schema alone. The timeout doubles with each
attempt, so that it cannot starve.

**Test.** `test_ddl_that_waits_for_other_ddl_does_not_block_readers`.
