# A switchover changed and dropped prepared statements

**Found** by a model tester of the clients. A statement prepared under `SET LOCAL TimeZone` read its literal in another zone afterwards,
and one prepared under `SET LOCAL search_path` was gone.

**Cause.** The gateway kept only the text, and the new primary prepared it under the committed settings.

**Fix.** A statement's entry has the time zone and the resolved search path of its preparation. If that path no longer gives the same
columns, the session's path is tried, since each execution resolves names again. To prepare at first use would have needed a
second kind of statement in every user of the `PortalStore`.

**Cost.** About 20 bytes for each prepared statement in the gateway.

**Test.** `test_a_prepared_statement_keeps_its_time_zone_and_search_path`.
