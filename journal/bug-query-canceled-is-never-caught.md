# WHEN query_canceled never caught

**Found** by a model tester of functions. A handler that records a timeout did not run.

**Cause.** A block with handlers passed on every error while its session was interrupted, because the interrupt would have failed the handler too.

**Fix.** A handler that names the condition clears a cancel or a statement timeout. As in PostgreSQL, the timeout does not start again. A termination is not caught.

The first fix also caught in a scan, where it cleared only a part of the interrupt, so that the session failed every later query. A scan now passes the cancel on, as before.

**Test.** The end of `tests/sql/routines.sql`, and `test_scan_session_continues_after_a_cancel_that_a_handler_names`.
