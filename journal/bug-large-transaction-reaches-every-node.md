# A large transaction took several times its size on every log node and page server

**Found.** By a model tester of the limits. `TRUNCATE` and 250 MB of rows in one transaction took page servers without a replica to 780 MiB.
With or without DDL, each log node took 1.0-1.3 GiB.

**Cause.** A log node joined all parts in memory, and copied them into one response for each reader. Readers hedged after 20 ms, so all three
nodes did. A record with catalog changes was not filtered, because it can write to maps that the reader's filter does not have yet.

**Fix.** The batch only announces the transaction. The reader then asks for slices of 2 MiB of whole mutations, with a cursor that is valid on
every log node, and hedges after 200 ms. Before that, a page server applies the changes to a copy of its catalog, and adds the maps that it
gains to the filter of those requests. A log node caches the last 24 MiB of slices, so readers that advance together share its disk reads.

In the same run, log nodes now peak at 183 MiB, and the two page servers without a replica at 138 MiB. The two with one take 561 MiB: a page
server still holds its whole share, because it applies a record at once.

Applying the catalog changes first, and reading the rows with the next filter, was rejected. All tasks of a page server rely on seeing exactly
the applied position.

**Cost.** A round trip for each 2 MiB, also for a server that gets no rows. Readers that drift apart by more than the cache read the disk separately.
A slice is as large as its largest row.

**Tests.** `test_transaction_with_ddl_reaches_only_its_replicas`, `test_large_transaction_takes_no_memory_on_log_nodes` and
`test_rows_reach_the_maps_that_their_transaction_creates`. The simulator's clusters have slices of 1 or 4 KiB, under every fault.
