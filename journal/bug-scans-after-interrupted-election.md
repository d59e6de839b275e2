# Scans cannot pin a position after an interrupted election

**Found.** In the project's own documents. It shows if a candidate dies after the votes, the log nodes then restart, and no
other candidate runs.

**Cause.** Log nodes do not store the commit position. They derive it only for entries of their current term, and the votes
have ended that term.

**Still open.** Scans fail, with no wrong answer, until a primary starts. Storing each node's position at its vote would cover
only some cases: an entry on a minority can be committed or discarded only by a new term. It was not built.

**Test.** `test_scans_continue_after_an_interrupted_election`, which is expected to fail.
