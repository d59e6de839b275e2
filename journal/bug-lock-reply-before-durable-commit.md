# A scan under a lock lacked the previous holder's commit

**Found** by a model tester of histories. A client locked a table, exported it on the scan endpoint and deleted its rows. In 13 of 1,500 rounds
it deleted rows that the export lacked. Advisory locks and `FOR UPDATE` of an unchanged row did the same, also in release 0.2.0.

**Cause.** A commit releases its locks before it is durable, and scans see only durable commits. A reply waited only for the row versions that it showed.

**Fix.** The reply to `LOCK`, an advisory lock function or a locking clause waits for every commit before the grant. So does that of any
statement that takes a strong table lock or waits for a table lock. A lock does not record its previous holder, so the wait cannot be narrower.

**Cost.** Beside other commits, such a statement of an interactive transaction takes up to one log sync longer. A pipelined transaction waits
once, as before. Plain writes keep their early replies, so their locks do not order a scan.

**Test.** `test_reply_to_a_lock_request_waits_for_the_commit_of_the_previous_holder`.
