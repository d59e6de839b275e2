# A transaction committed after its client had received 25P04

**Found** by a model developer, in one failure of `test_deferred_check_is_interruptible` on a busy machine. Pausing the primary until the
timeout had passed and the lock's holder had sent `COMMIT` showed it in 54 of 525 transactions.

**Cause.** `transaction_timeout` sends its error at once, and then interrupts the wait of the deferred check. A waiter that finds its lock
free takes it without looking at the interrupt, and nothing did between the last check and the commit. A wait inside a statement is not
affected, because no commit starts on a closed connection.

**Fix.** The commit fails if it was interrupted during its deferred checks or held cursors. The same experiment then showed none in 525.
As after any lost connection, a `CREATE` or `DROP INDEX CONCURRENTLY` that is interrupted in its last step may still take effect.

**Test.** `InterruptedTransactionDoesNotCommitAfterItsDeferredChecks` in `tests/unit/sql/session_test.cc`.
