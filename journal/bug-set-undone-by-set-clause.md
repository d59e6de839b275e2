# A function's SET clause undid a plain SET

**Found** by a model tester of SQL. PostgreSQL keeps such a `SET` after the call.

**Cause.** The end of the call always restored the caller's value.

**Fix.** It does so only if the session's value has not changed.

**Cost.** None.

**Test.** `choose_tenant` in `tests/sql/routine_calls.sql`.
