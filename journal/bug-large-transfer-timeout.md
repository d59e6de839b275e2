# With a large catalog, no standby took over

**Found.** In a model's review. With 160 MiB of views on a link of 1 Gbit/s, the standby won its term but never served.

**Cause.** Each attempt to read the catalog had one second. A log node's copy of a checkpoint or a batch had two. Other
calls' timeouts also closed a connection in the middle of a large message.

**Fix.** Calls for catalogs, checkpoints and log batches continue while their response is arriving, and a connection is
silent only if no byte arrives.

**Test.** `test_a_primary_starts_although_the_catalog_takes_seconds_to_arrive`.
