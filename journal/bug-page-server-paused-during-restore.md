# A page server that was paused during a restore served the abandoned rows

**Found.** By a model tester of the operator's tools. Release 0.2.0 has it too.

**Cause.** The server accepted every sender with a lower term than its own, and a restored log elects such terms. Log nodes took its position for
one that they had yet to commit.

**Fix.** A server refuses a sender whose lower term it has not applied. While the log ends before its position, it is `blocked`, collects no
history, and counts as silent for the controller. It does not restart, because `accept-data-loss` may need its unflushed rows.

The same tester found that a primary which saw such a server during a lapse of its lease stopped truncating the log and renewing its read lease
for good. It now resumes with its lease (`RetentionTest.ReadLeaseAndTruncationResumeAfterAServerWasAheadDuringALapseOfTheLease`).

**Failed attempt.** The first version also refused the term of an accepted loss that moves the log forward, which has no record. By reading, that
is why a scan failed once in `test_a_server_that_missed_a_restore_long_ago_does_not_replace_the_current_replica`.

**Cost.** A node whose term precedes a restarted server's catalog history is refused until it has read the log, which it does once a second.

**Test.** `test_a_page_server_that_was_paused_during_the_restore_of_its_cluster_is_blocked`. The fix also covers a server that kept running, which
release 0.2.0 shows as `up`: `test_a_page_server_that_kept_running_during_the_restore_of_its_cluster_is_blocked`.
