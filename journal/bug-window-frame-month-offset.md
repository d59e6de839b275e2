# RANGE frames with an offset in months differed near the end of a month

**Found** by a model tester of analytic queries, on both endpoints.

**Cause.** One month before March 31, 01:00 precedes one month before March 30, 23:00, because both fall on February 28. The row
executor searched each row's bound anew, whereas PostgreSQL only moves a bound forward.

**Fix.** A bound is at least that of the previous row. Scans already ran such frames on the row executor.

**Test.** The last query of `tests/sql/analytic_queries.sql`.
