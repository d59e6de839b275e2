# Full log disks were never truncated

**Found.** By a model tester of the log. Nothing committed again if a catalog change, an election or an unfinished large
transaction met the full disks.

**Cause.** Each of them needed a record before the log could be truncated, and transactions had taken all the space.

**Fix.** Log nodes report their free space, less a reserve of 16 MiB, and the primary admits a commit only if a majority
has room for it. Otherwise the commit waits for the page servers' next flush, and then fails with `53100`. Elections,
restarts, evictions and the records that discard parts use the reserve. Log files shrink as the disk fills, because the
last one is never released.
The primary also keeps truncating, behind all page servers, while a catalog change is not durable.

**Second attempt.** A model tester of the fix showed that single-row commits and sequence records still consumed the reserve,
and that a large catalog's checkpoint did not fit into it. The reserve now holds against all three. Nothing is
refused before 30 s any more, so a disk that is full for a moment fails no transaction.

**Third attempt.** A model tester of the fault promises found two more ways to a log that never recovers:

- Each restart began a new file and repeated the last write, so twelve restarts used up the reserve. A node that is short of
  space now trims its earlier files to their contents, and repeats the write only if the flush mark does not prove its sync.
- Full page servers filled the log, which then refused the `DROP TABLE` that would free them. Commits that drop a map may now
  use 1 MiB of the reserve, counted anew in each term and whenever there is space again.
- A model tester of that fix used up this allowance with about 250 routine `TRUNCATE` statements. Commits that also create a map now leave
  half of it to those that only drop.

**Rejected.** Letting log nodes ask the page servers for the truncation position. After a restart they would still lack
the space to recover and to learn the commit position.

**Cost.** A log disk needs at least 32 MiB. If another program takes the reserve, the log waits until that space
returns.

**Test.** `tests/faults/test_full_log_disks.py`, `RetentionTest.LogIsTruncatedWhileACatalogChangeIsNotDurable`.
