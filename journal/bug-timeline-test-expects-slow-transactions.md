# The test of the night's timeline expected a slow transaction in every short night

**Found.** By CI, which refused 43b5bc65 for it: no second of a night had time in `log_ms` or `miss_ms`. Earlier runs of the same commit had passed.

**Cause,** read in the code and not reproduced. Each event loop of the primary picks its slowest 1% with a threshold that starts at 1 ms, rises quickly, and halves only within 1,400 fast transactions.
The test's night has a few thousand bookings for all loops together. On a fast disk, or after slow statements in the setup, none of them exceeds the threshold.

**Fix.** `test_timeline_divides_the_time_of_slow_transactions_by_cause` replaces the assertion. It keeps the night running, delays bookings with a table lock until the primary has counted one,
and then requires a second with both the lock's and the log's time.

**The same test had a second race.** The sampler slept until the next whole second, so the first entry of the timeline could cover a few milliseconds and no booking, and have no p99.
Each entry now lasts a second. No test failed for this.
