# One overloaded idle period ended a long night

**Found by** a model that ran the night with 6 billion rows on 405b6710. After 13 minutes of loading, stolen CPU time caused a failover to a smaller standby. The benchmark
stopped as overloaded and removed its input, and it cannot continue on a loaded table. Any retryable error of a load had the same effect, and an error in the final check lost all figures.

| Option | Verdict |
| --- | --- |
| Continue on the loaded table in a second run | Rejected: the checks need the history of every transaction that has changed the table |
| Never stop for an overload | Rejected: a small night that is overloaded should fail within seconds, and its ratio means nothing |
| **Repeat the idle period if `--minimum-rate` is set** | First at the same rate, since the cause may have passed, and then at 80% of the previous one |

A load is now repeated under its label after a retryable error, and counted in `failed_loads`. Its time includes all attempts. `--unchecked-figures` saves the figures before the final check.

**Tests.** `test_booking_night_repeats_an_overloaded_idle_period_and_then_lowers_the_rate` and `test_booking_night_repeats_a_load_that_has_lost_its_loaders` in `tests/cluster/test_benchmark.py`.
A night of d6e64e4b with 150 million rows on 22 machines also passed with its primary killed during the initial load.
