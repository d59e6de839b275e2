# A test could lose the ports of its stopped cluster

**Found.** In runs of CI, in which a restart now and then failed with an address in use.

**Cause.** `cluster up` reserves its ports only until it exits. About twenty tests run at once, and one of them could choose the ports of another's
stopped nodes. The S3 and PostgreSQL servers of the tests probed for a free port and released it before they started.

**Fix.** `tests/support/ports.py` locks blocks of ports for the whole life of a test's servers, and the clusters get them with `--base-port`.

**Test.** None. The clash needs another test at the right moment.

**Later.** Two users of unreserved ports remained. The README's three starts could choose the block of a stopped cluster, and Prometheus got a port that had been probed and released. Both now reserve their ports.
`test_automatic_ports_are_outside_the_ephemeral_range` still covers the automatic choice, in its own network namespace.
