# One slow sample took a machine's network limit to its minimum

**Found by** a model tester of scale, on 405b6710. In a third of the seconds of a build on 12 page servers, some machine's limit was at or near 8 MB/s, and every
upload queued for it. With the token buckets of 6d92323e, all 12 stayed at their minimum for 40 s of two builds, and a limit took 15 s to grow from 36 to 180 MB/s.

| Cause | Fix | Test in `bulk_governor_test.cc` |
| --- | --- | --- |
| A node reports one round trip in a tick. One of 50 ms made its machine the only suspect for several ticks | A delay is the least of its last value and its median in five ticks | `OneSlowRoundTripDoesNotSingleOutAMachine` |
| A suspect's limit fell whether or not that helped | A delay that keeps 70% while the usage falls to 40% no longer counts, until the next probe | `StopsLoweringALimitThatDoesNotReduceItsDelay` |
| A limit grew by 3% in a tick, and only at 85% of use. But an upload goes to several servers, so each is often idle | Six times the gain while the resource shows no delay; 30% suffice while streams wait | `ReachesTenTimesTheInitialNetworkLimitInTwoSeconds` |
| After a slowdown with another cause, the next probe came only once every limit was near its minimum | It also comes after 0.8 s above the target | None of its own |

**A failed attempt.** d0e7f242 had a slow start as in TCP, which ended at the first 0.4 s above the target. A trace at test scale showed such a dip every few
seconds, whenever the primary's host lost CPU time, so it would have ended at once. The rule of af9f4353 needs no state.

**Result.** One night at test scale each, on different hosts, so the changes' own gains are unknown. With 6baadbb6, the smallest network limit during the second build was
388 to 920 MB/s in samples of 5 s, against 110 to 240 MB/s in the quiet stretches of 6d92323e. The smallest CPU limit stayed at 0.5 to 1.6 cores, but the loads' threads hardly waited for it. That build
still took 90 s, for one page server whose host lost 64% of its CPU time.
