# A test of round trips failed for about one seed in 25

**Found.** By the model that changed the log's heartbeats. `BusyClusterConfirmsReadsDuringTheirMissesAndBarelyDelaysMessages`
measured 12.5 round trips against a limit of 12.4.

**Cause.** It bounded the maximum of 19 samples beside randomly arriving writers, and any new message changes the random
sequence. Of 300 seeds, 13 failed; without the new messages, 9 did.

**Fix.** The seed and the workload are unchanged. Over 200 seeds, an interactive amendment had a mean of 11.48-11.70, a second
greatest value of up to 12.26, and a maximum of 11.64-12.67. The test now bounds the mean tightly, and applies the old limits
to the second greatest value. The maxima of the two interactive kinds may be 0.4 and 0.35 greater than before; those of the other
three must be smaller.

**Review.** A model reviewer judged the higher maxima a weakening: the run that failed now passes. As it proposed,
`BusyRoundTripTest` now makes the same assertions on seeds 1 to 10, of which at most one may reach the old maxima. The tighter bounds on
the mean and on the other three kinds hold for every seed. A second model reviewer noted that the one exception could be seed 1, the run
that had failed. It is: seed 1 still exceeds an old maximum, and the other nine do not. The share of such seeds did not change with the new
messages beyond chance, so nothing was tuned for that seed. The old maxima, 12.4 and 9.9, are not those of release 0.2.0, which were 10.9 and 7.5: the difference is
the cost of [confirming reads under row locks](bug-stale-read-under-row-lock.md).

**The cause of the tail.** A read is confirmed by the first append of another writer after it began, and requests a round of its own only after its
cache miss. The test's writers commit every 0.5 ms on average, so a rare pause of 3 to 4 ms adds up to one round trip. 9 of 200 seeds had a slow
transaction. With a trial change that starts a round in each such pause, none of them had. That change was not kept: it is speed work, and
would send up to 1,700 more requests a second to each log node under a moderate load.

Seed 1 meets the old maxima again, and the test now requires that, so it has every assertion of the original. No fix caused that: later changes
shifted the random sequence, and seed 6 is now the slow one. Another change of the messages can shift it again.
