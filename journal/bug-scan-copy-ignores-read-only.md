# A scan COPY wrote in a read-only session

`COPY FROM` on the scan endpoint published its rows although the session had set `default_transaction_read_only`.

**Cause.** That parameter was `on` by default there, to tell drivers that the endpoint is not the primary. So `COPY` could not
obey it, and a user's own `on` was indistinguishable from the default.

**Fix.** The parameter is `off` by default and `COPY FROM` checks the transaction's mode. `in_hot_standby` is now `on`, which
libpq's `target_session_attrs` reads as well. The other option, remembering whether the user had set the value, would have kept
`SHOW` saying `on` in a session that can write. `nextval()` on the row executor had relied on the default for its `25006`.

**Test:** `test_read_only_session_refuses_copy` in `tests/cluster/test_scan_sessions.py`.
