# The test of unconfirmed replies could wait forever

**Found.** By a model tester of the tests: a whole run never ended.

**Cause.** The test sends five statements at once. If `BEGIN; LOCK bookings` ran before `SELECT price FROM bookings`, the query waited for that lock, and the test for the query.

**Fix.** The lock is on another table. The product is unchanged.
