# The test of a paused load timed out on a busy machine

Found by a model that ran the cluster tests beside other work.
Tests that stop a sealed load waited 120 s for the primary to log a blocked publish.

**Cause**, from reading. The tests stopped the driver as soon as its load was listed as sealed. The driver confirms its
replicas once more after the seal, so on a busy machine it had not yet sent the request whose end they waited for.

**First fix.** They stopped the driver after its first request had timed out, and then waited at most 5 s for the end of another.

**Review.** A model that had not written it judged that **weaker**. The signal usually came between two requests, so the tests no
longer stopped a driver whose publish was pending, and nothing required that such a request times out.

**Fix.** The primary logs the start of each attempt too. The tests stop the driver while one is pending, and require its end
again, with the original timeout.

**Test:** the users of `stop_sealed_load` in `tests/cluster/test_load_faults.py`.
