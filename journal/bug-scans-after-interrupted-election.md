# Scans could not pin a position after an interrupted election

**Found.** In the project's own documents. It showed if a candidate died after the votes, the log nodes then restarted, and no
other candidate ran.

**Cause.** Log nodes did not store the commit position. They derive it only for entries of their current term, and the votes
had ended that term.

**Fix.** Each write of the control file, such as a vote's, stores the commit position, and the node resumes it after its
recovery. A node that has just recovered first derives the position from its peers, for at most 250 ms, before it votes.

**Second attempt.** Scans still waited if a node that had missed the election returned with a record that the voters lacked. The
voters copy it, but the election's winner may replace it. Each voter now stores the end of its log at its vote, and a scan waits only for the
position that a majority can have acknowledged.

**Limit.** If a voter itself had the uncommitted record, or is down, the old primary may have acknowledged it, or may still. Scans wait for a
primary then. Log nodes commit among themselves every 100 ms, and vote only after a lease, so this needs a further fault.

**Rejected.** Letting a log node win a term of its own. The proof that a restarted node is current rests on the fact that only a primary or
standby obtains votes.

**Tests.** `test_scans_continue_after_an_interrupted_election`,
`LogReaderTest.PinsThePositionBeforeRecordsThatTheVotersOfAnInterruptedElectionLacked`.
