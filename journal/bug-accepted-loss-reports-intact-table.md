# `accept-data-loss` reported an intact table as lost

**Found by** a model tester, while writing the test of [holds after a rewind](bug-rewind-discards-held-catalogs.md).

**Symptom.** The surviving log ended shortly after a `TRUNCATE`, or a `DROP TABLE`, and no primary was running. The command rewound the
page servers, and exited with 1: "No page server has all rows of table "u" ... restore current ones, or a backup". Once a primary had
started, the table had all its rows. That happened in nine of nine runs.

**Cause.** The command looked for lost shards in the catalog at the log nodes' commit position. After their restart, that position
lags until a primary starts. The catalog there still had the table's former map, which the page servers had dropped.

**Fix.** It takes the catalog at the page servers' position if that is later, but at most at the log's end. They apply only committed records.

**Cost.** In that case a log node scans its log once more.

**Test.** `test_holds_keep_their_positions_through_a_rewind` in `tests/faults/test_accepted_loss.py` requires the exit code 0.
