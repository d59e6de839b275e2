# A loop over a locking query skipped the rows that its body had updated

Found by a model tester of routines. It was a regression of [statement views](routine-visibility.md), and in no release.

**Symptom.** `FOR ... IN SELECT f(id) FROM t FOR UPDATE LOOP UPDATE t ...` with a volatile `f` ran its body once for three rows. PostgreSQL runs it three times.

**Cause.** A loop over a query with a volatile function received each row before the next one was locked, and a lock skips a row that a later statement has written.

**Fix.** A query that locks rows runs to its end before the first iteration, as it did before views. PostgreSQL fetches 10 and then 50 rows ahead, so it may skip
rows of a larger result. Imitating those batch sizes was the other option, and was not tried.

**Cost.** The result of such a query is buffered, and all calls of its function precede the first iteration.

**Test.** `test_locking_loop_visits_rows_that_its_body_has_updated` in `tests/sql/test_constraints_with_routines.py`.
