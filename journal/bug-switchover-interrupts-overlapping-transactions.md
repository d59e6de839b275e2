# A switchover interrupted short transactions that overlapped

**Found.** By a model tester of the clients. Beside 20 sessions with transactions of 150 ms, a switchover took its whole grace period of 10 s, and
then interrupted 14 of them.

**Cause.** Each attempt delayed new transactions for 50 ms at most, which the open ones always outlasted.

**Fix.** The delay doubles with each attempt, up to 1 s. An attempt first waits for the open transactions without delaying any, so beside long ones
there are few attempts, and the delays stay short.

One long last attempt was the tester's idea. It would still take the grace period, and one idle transaction would then stop all bookings for as long.

**Cost.** Beside such transactions, new ones wait several times, for up to 1 s. Those of about a second or more are still interrupted.

**Test.** `test_a_switchover_interrupts_no_overlapping_short_transactions`. As an expected failure it held each transaction for 5 s, which required
stopping all others for that long. It now holds them for 0.3 s.
