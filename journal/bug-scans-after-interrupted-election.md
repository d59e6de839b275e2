# Scans could not pin a position after an interrupted election

**Found.** In the project's own documents. It showed if a candidate died after the votes, the log nodes then restarted, and no
other candidate ran.

**Cause.** Log nodes did not store the commit position. They derive it only for entries of their current term, and the votes
had ended that term.

**Fix.** Each write of the control file, such as a vote's, stores the commit position, and the node resumes it after its
recovery. A node that has just recovered first derives the position from its peers, for at most 250 ms, before it votes.

**Limit.** A record that had reached no majority before the votes may be kept or replaced by that election's winner, which
the log nodes cannot tell from a dead one. Scans wait for a primary then.

**Test.** `test_scans_continue_after_an_interrupted_election`.
