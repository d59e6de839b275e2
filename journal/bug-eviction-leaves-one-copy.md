# An eviction just before the loss of a disk loses shards

**Found.** Once, by a model tester of the log, with the history checker's seed 9403 and a retention limit of 2 MiB. The status was clean, so the
checker rolled back one page server. 4 ms later the primary evicted the other replica.

**Cause.** An eviction may leave one copy of a shard, and the log is then truncated. No earlier status can exclude that.

**Not fixed.** It is the documented exception for a server that lags by `log_retention_limit_bytes`. The alternative is to keep the log until a second
copy exists, which stops all commits once the log's disks are full. That was not tried.

**Test.** `test_a_commit_survives_the_loss_of_a_page_server_just_after_an_eviction` is expected to fail. It shows the single copy, not the race with the status.
