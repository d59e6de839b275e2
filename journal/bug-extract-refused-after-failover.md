# `--since` refused every time in the outage of a busy primary

**Found by.** It was a recorded cost of [a fix for lost commits](bug-extract-during-last-commit.md). Release 0.2.0 ran these loads.

**Cause.** The log does not tell when a failed primary's last commits became durable. The load was refused even if they were unrelated to it.

**Fix.** The load takes a position inside the first uncertain record, so it follows every extract of the lower bound and precedes every uncertain commit. At its
seal, page servers look for one of its keys whose winning row or tombstone lies between the bounds. Without one, both bounds give the same rows. A resumed
load gets the upper bound from its checkpoint. Times that a clock has repeated are still refused at once, because they cannot order two extracts.

**Failed attempt.** The first fix took the upper bound. A model tester of the fix showed that a later extract which followed the refusal's hint then lost to it.

With the second position, an earlier extract whose LSN lies between the bounds overwrote the outage's extract. A load with an LSN now looks up the bounds of its
table's previous timestamp extract, which costs an empty record, and is refused for their common keys
(`test_an_lsn_between_the_last_commits_does_not_overwrite_an_extract_of_the_outage`). That misses an extract which is published after this load's seal
(`test_a_sealed_lsn_extract_does_not_overwrite_an_extract_of_the_outage` is expected to fail).

The hint's lower LSN is now the position of all extracts of the outage, and an LSN counts as the latest of its position. So an earlier extract that
follows the hint overwrites a later one, as another model tester showed. An LSN carries no time, so only the hint and the manual changed.

**Costs.** A lookup of each key, only for such times. A refusal comes after the build instead of before it. The bounds and the checkpoint have a new trailing field.

**Still open.** A load with a key of those commits is refused (`test_a_time_in_the_outage_of_a_busy_primary_is_exact`). The primary would have to make the
time of each acknowledgment durable before it sends it, which is a second round trip per commit.

**Test.** `test_a_time_in_an_outage_is_refused_only_for_the_keys_of_the_last_commits`.
