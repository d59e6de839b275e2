# After `08007`, a session lacked the changes of its functions

**Found by** a model tester of the gateway.

**How it showed.** `SELECT select_tenant()` was interrupted by a failover. The client found its transaction committed and went on, with the previous
tenant's setting.

**Cause.** The new primary closes a session whose state depends on an unknown outcome, but it examined only the statement's own parse tree.

| Option | Verdict |
| --- | --- |
| Close every connection that gets `08007` | Breaks the promise for the usual commit, which changes no session |
| Let the old primary report a change before it commits | A write to the gateway that can be lost with the machine |
| Close if the statement calls any routine or fires any trigger | Schemas with an `updated_at` trigger would always lose the connection |
| **Search the text of all reachable code** | Chosen |

**Fix.** `may_change_session()` reads tokens, and follows names into routines, views, triggers, defaults, checks, referencing tables, `DO` blocks and
prepared statements. It replaces the two searches of the parse tree. A session's advisory lock now counts too.
The next primary does not know the query of a cursor or a bound portal, so the old one searches that, and reports the result.

**Cost.** It binds nothing, so it errs towards closing: at each dynamic `EXECUTE`, and for a trigger that the statement would not fire.

**Limit.** It reads the current definitions, so it misses a routine that was replaced between the request and the resumption.

**Test.** `INDIRECT_SESSION_CHANGES` in `tests/cluster/test_interrupted_requests.py`, beside statements that keep their connection.
