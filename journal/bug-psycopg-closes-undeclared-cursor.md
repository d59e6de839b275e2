# psycopg cannot close a named cursor that it has not declared (open)

**Found** by a model tester of the clients. When a failover interrupted `DECLARE ... WITH HOLD`, the application got `0A000` instead of the
failover's error. No fault is needed: a named cursor that is closed without an `execute()` gets it too.

**Cause.** psycopg looks for such a cursor in `pg_cursors` before it sends `CLOSE`, and that view does not exist.

**Not fixed.** The view needs each cursor's text and creation time, which sessions do not keep. An empty one would be a wrong answer.

**Test.** `test_psycopg_closes_a_named_cursor_that_it_has_not_declared`, an expected failure.
