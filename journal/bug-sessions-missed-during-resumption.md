# `pg_terminate_backend` and `DROP DATABASE` missed sessions that were being resumed

**Found** as a lead, in the code, by a model tester.

**Cause.** After a change of the primary, the gateway spreads the resumption of idle sessions over a second. Until then they are on no
node, so `pg_stat_activity` omitted them, and they survived their termination. A resumption also skipped the check of the database, so
a session could continue in a new database of the same name.

**Fix.** A listing of the sessions first asks each gateway to resume its sessions, and waits up to 1 s for that. The session's identity has its
database's id, and a resumption in another or a dropped one is refused. That also holds if the gateway was paused.

**Not covered.** A gateway does not resume a session while its client leaves replies unread, so a listing omits it until then.

**Cost.** A listing takes one more round trip. It takes up to 1 s more while there is no primary, and 1.5 s while a gateway is paused, and then warns.

**Tests.** `test_sessions_are_listed_and_terminated_right_after_a_switchover`,
`test_a_session_is_not_resumed_in_another_database_of_the_same_name`.
