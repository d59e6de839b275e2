# A page server that missed a restore served the abandoned history

**Found.** By a model tester of the operator's tools. All other directories were restored from a copy of the stopped
cluster. The server was accepted, returned abandoned rows and lacked new commits.

**Cause.** Both starts from the copy elected the same term, so its position passed for one of the new log.

**Fix.** A term has a random salt of 28 bits below the number of its election. The metric `term` and the keys of tables
without a primary key use the number alone.

**Second attempt.** A model tester of the fix found two primaries of one election, with different salts and equal hidden keys.
Votes now compare the numbers (`NodeVotesOnceInAnElectionWhateverTheSalts`).

**Third attempt.** The test failed in half of its runs: if the abandoned term had the greater salt, the log node waited for
that term. The server was never confirmed and served nothing, but was not shown as `blocked`. The position is now checked
before the wait (`FollowerIsConfirmedOnlyAtAPositionOfThisLog`).

**Test.** `test_a_page_server_that_missed_the_restore_of_its_cluster_is_blocked`.
