# WHEN query_canceled never caught

**Found** by a model tester of functions. A handler that records a timeout did not run.

**Cause.** A block with handlers passed on every error while its session was interrupted, because the interrupt would have failed the handler too.

**Fix.** A handler that names the condition clears a cancel or a statement timeout. As in PostgreSQL, the timeout does not start again. A termination is not caught.

**Test.** The end of `tests/sql/routines.sql`.
