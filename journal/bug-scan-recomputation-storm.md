# A congested network made distributed queries start again and again

**Found by** a model's night of 600 million rows on 28 machines.

**Effect.** All 40 analysts reached the exchange of query 3 together, with 48 GB of outputs. For the next 120 s only about 0.1 queries finished each second instead of 2 to 3, while 50 to 200 fragments were abandoned each second.

**Cause.** This is inferred from the metrics: no worker failed, the abandonments began with the second stage, status requests timed out too, and the workers read the table again. A probe that took over 600 ms made a worker fail
for the rest of each running query. Its outputs were computed again on cold caches, and all consumers restarted, whose reads then congested the network again.

**Fix.** A worker that is only silent gets no new fragments, but a query keeps its outputs and fragments for a quarter of the query's time so far, up to 15 s. A late answer to the probe now ends the suspicion.
A refused connection or a crash still counts at once.

**Cost.** A query waits that much longer for a worker that is really paused or cut off.

**Test.** `WorkerLinkTest.OnlyACertainFailureEndsTheGracePeriod`. No test reproduces the congestion. In a manual run, a pause of 2 s during the exchange of a query of about 15 s abandoned all 8 consumers before the fix, and none after it.
