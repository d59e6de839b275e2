# An eviction just before the loss of a disk loses shards

**Found.** By a model tester of the log, in two of five runs of the history checker (seeds 9403 and 9405), on an overloaded machine with a retention
limit of 2 MiB. The status was clean, so the checker rolled back or emptied one page server. Within 20 ms of that, the primary evicted the other replica.

**Cause.** An eviction may leave one copy of a shard, and the log is then truncated. No earlier status can exclude that entirely. But
from the code, an eviction waits for another replica to be complete, so it becomes due just when a repair makes the status clean. Counting the replicas of
a server beyond the limit as missing in the status should remove that coincidence; it was not tried.

**Not fixed.** It is the documented exception for a server that lags by `log_retention_limit_bytes`. The alternative is to keep the log until a second
copy exists, which stops all commits once the log's disks are full. That was not tried.

**Test.** `test_a_commit_survives_the_loss_of_a_page_server_just_after_an_eviction` is expected to fail. It shows the single copy, not the race with the status.
