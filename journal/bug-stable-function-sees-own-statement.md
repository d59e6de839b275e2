# A STABLE function saw the writes of its statement

**Found** by a model tester of SQL. `UPDATE shares SET amount = amount * 100 / get_total()` stored 20, 36 and 89 instead of 20, 30 and 50.

**Cause.** A statement kept the rows that it replaced only for the tables that its own plan scanned.

**Fix.** A statement with routines runs in a view, which its `STABLE` functions share. See `routine-visibility.md`.

**Cost.** See there.

**Test.** The comparison with PostgreSQL in `tests/sql/test_routine_visibility.py`.
