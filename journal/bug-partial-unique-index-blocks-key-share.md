# A partial unique index conflicted with FOR KEY SHARE

**Found** by a model tester of SQL. An open insert of a child blocked an update of a parent's column that was only in a partial or expression unique index.

**Cause.** A change of any unique value locked the row `FOR UPDATE`, although a foreign key can reference only a plain index.

**Fix.** Only a plain index raises the lock, and only such an index counts as a changed key for `FOR KEY SHARE`. The unique values are locked as before.

**Cost.** None.

**Test.** "FOR KEY SHARE allows a change of a partial unique index" in `tests/sql/test_session_schedules.py`.
