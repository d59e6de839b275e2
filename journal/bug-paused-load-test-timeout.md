# The test of a paused load timed out on a busy machine

Found by a model that ran the cluster tests beside other work.
Tests that stop a sealed load waited 120 s for the primary to log a blocked publish.

**Cause**, from reading. The tests stopped the driver as soon as its load was listed as sealed. The driver confirms its
replicas once more after the seal, so on a busy machine it had not yet sent the request whose end they waited for.

**Fix.** They stop the driver only after its first request has timed out. The product did not change.

**Test:** the users of `stop_sealed_load` in `tests/cluster/test_load_faults.py`.
