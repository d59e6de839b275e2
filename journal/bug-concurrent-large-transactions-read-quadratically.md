# Log nodes read all concurrent large transactions for each one

**Found.** In a run at the limits: 60 sessions committed 10 MB each, again and again, while both replicas of their table were paused. Afterwards
those applied 25 MB/s, against 70 MB/s for small transactions.

**Cause.** Large transactions take turns, part by part. To read one, a log node scanned the log from its first part to its last, and so the parts of
all the others. The cost per byte grew with their number. It also applied without any fault, once they no longer fitted in the node's memory.

**Fix.** A scan notes where each part that it passes starts, for up to 100,000 parts, and later reads go straight there. For 80 transactions of 1 MB,
the node read 8 times the log from its disk instead of 64 times. The factor that remains does not grow with their number: a read fetches a whole
extent of three parts, and a part that spans two slices is read twice.

The catalog follower sees every part anyway, but it runs on another loop and may lag, so its index would have needed a lock and the scan as well.

**Cost.** Up to 6 MB on a log node.

**Test.** `test_concurrent_transactions_are_not_each_read_with_all_the_others`.
