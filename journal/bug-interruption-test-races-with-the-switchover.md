# A test of interrupted requests did not wait until they had started

**Found.** By a model reviewer, by reading.

**Cause.** The test sent seven requests that sleep for 600 s, and changed the primary at once. A switchover passes a request that has not started to the next primary, where the test would have waited for its sleep.

**Fix.** The test waits until `pg_stat_activity` shows all seven. The product is unchanged.
