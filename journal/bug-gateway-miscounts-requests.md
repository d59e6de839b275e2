# The gateway and the primary disagreed on which requests were answered

**Found** by model testers of the core and of the clients.

**How it showed.** After a Query that the primary had skipped behind an error, every switchover executed the session's last
acknowledged statement again. After one failover, JDBC with `autosave` read each reply one request late, and committed halves of
transactions.

**Cause.** The protocol's state machine existed three times: in the primary, in the gateway's count of ReadyForQuery messages,
and in the code that answered interrupted requests. Neither copy knew that a server skips a Query after an error.

**Fix.** The primary reports its input offset with each write, and answers interrupted requests in its ordinary message loop. See
[the design](session-progress.md).

**A mistake on the way.** At a switchover, the primary drops a message that finds the gate closed. A Flush behind it needs no
permit, so the first version reported an offset past the dropped message. The gateway did not resend it, and a psycopg pipeline
waited forever. `test_switchovers_fail_no_short_transaction` hung in one of two runs, and the cause was
then found by reading. Now no message passes a closed gate.

**Cost.** About 10 bytes in each write to a gateway. The gateway's protocol has changed; nothing stored has.

**Tests.** `test_a_switchover_repeats_no_statement_after_a_skipped_query`,
`test_interrupted_requests_get_the_replies_of_an_ordinary_error`, `test_each_outcome_of_a_driver_matches_the_table`.
