# A deferred check ignored cancel and transaction_timeout

Found by a model tester of transactions. An autocommit statement that waited for a parent row in a deferred check kept
its locks, and committed later.

**Cause and fix.** Interrupts were delivered only during a statement, and the transaction counted as ended before its
checks. The end of an implicit transaction now receives interrupts, and the timeout applies until the checks have
passed.

**Test.** `test_deferred_check_is_interruptible`.
