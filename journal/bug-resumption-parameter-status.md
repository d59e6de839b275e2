# A client kept the parameter values of a lost transaction

**Found** by a model tester of the clients: after an interrupted `SET LOCAL TimeZone`, psycopg and PgBouncer went on with that zone.
Every resumed session also had an empty `application_name` in `pg_stat_activity`.

**Cause.** The new primary discarded its unreported parameters, on the assumption that the client had the committed values.

**Fix.** It sends all of them with the next ReadyForQuery, where PostgreSQL sends them too. They are not sent at once, since a
pool may take input on an idle connection for its end.

**Cost.** A few hundred bytes for each resumption.

**Test.** `test_a_lost_block_never_commits_and_leaves_no_state`.
