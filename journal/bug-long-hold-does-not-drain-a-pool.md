# A long hold did not drain a connection pool

Found by a model that timed [a night with interactive clients](interactive-night.md) on 13 machines, with 43b5bc65.

**How it showed.** 512 connections ran 5,000 transactions/s of about 40 ms each. They always overlapped on the refresh's rows, so its publish [could not finish](bug-publish-starvation.md) with the default settings.
The manual's remedy is a `publish_long_hold_ms` above their duration. With 100, five more attempts of 10 s failed, each delayed 21,000 transactions, and the client's backlog reached 8 s.
With 2,000, the publish took 1.1 s.

**Cause.** A session waits only once it is known to be slow, and each waited for the whole setting from its own arrival. A pool brings in new sessions for longer than 100 ms, so the waits began and ended
at evenly spread times. Some of the sessions that had just been released were therefore always holders: 16 to 44 at the end of each attempt.

**Fix.** The waiters of a long hold share the deadline of the first, and continue together. Once they have ended, no holder is left. No wait is longer than before, and the default of 0 does not reach this code.
With 100, two publishes on the same machines then took 1.1 and 2.7 s.

**Test:** `PublishTest.LongHoldDrainsAConnectionPool`. Its publish takes 0.6 s of simulated time, and without the fix it fails after 10 s.
