# The test of lost outputs usually excluded the worker that it had to kill

**Found.** By a model tester of the tests, in a run that stalled threads at random. The test timed out after 120 s of attempts.

**Cause.** The test kills the worker of the slow bucket, unless that worker has a connection. The bucket is on the worker before the coordinator. The fixture's idle connection was on the first worker,
and the gateway put the next connection on the second. So an attempt succeeded only if the gateway still counted the previous attempt's connection, and chose the third worker. Six runs took 2 to 6 attempts.

**Fix.** The test closes the idle connection. Six of six runs then took one attempt. The product is unchanged.
