# A restored table had a valid check that its rows violated

**Found by** a model tester of table restores.

**How it showed.** The target's enum had its labels in another order. A plain check failed the restore, but one that also called a function was skipped, and stayed valid.

**Cause.** Loaders cannot call SQL or PL/pgSQL functions, and the primary cannot name a staging table.

**Fix.** Such a check becomes `NOT VALID`, with a notice, if the locale, the order of labels or the function's body differs. `VALIDATE CONSTRAINT` then verifies it. A refusal
was rejected, because it would leave no way to get the rows.

The same restore now advances the sequences that the table uses but does not own. Its next insert could fail with `23505`.

**Tests.** `test_check_with_a_function_is_not_valid_if_labels_have_another_order` and `test_dropped_table_advances_its_shared_sequence`.
