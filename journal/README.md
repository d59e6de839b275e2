# Journal

Each file records one design decision: the problem, the options with their numbers, the choice, and what failed. The figures are
those of the commit that was current then; [Benchmarks](../docs/benchmarks.md) has today's.

- [A cache of chunks on scan workers](chunk-cache.md)
- [Arrays, regular expressions and shared functions](arrays-and-functions.md)
- [Assigning keys to scan workers](scan-units.md)
- [Authentication and encryption](authentication-and-encryption.md)
- [The baseline](baseline.md)
- [The booking night on many machines](many-machines.md)
- [Budgets for each machine and resource](resource-budgets.md)
- [The bytes of a shuffle](shuffle-bytes.md)
- [Caching row selections](selection-cache.md)
- [Fault campaigns](fault-campaigns.md)
- [The cliffs of interactive nights](interactive-cliffs.md)
- [The column cache's eviction](column-cache.md)
- [Compaction policy](compaction-policy.md)
- [Comparing with PostgreSQL's regression SQL](regression-sql.md)
- [Confirming reads without a clock](read-confirmation.md)
- [Constraints in loads](load-constraints.md)
- [COPY on the primary](copy-on-the-primary.md)
- [The CPU and disk traffic of refreshes](load-cpu.md)
- [The CPU of scans](scan-cpu.md)
- [CPU, stalls and disk reads of a transaction](transaction-cpu.md)
- [Cursors, portals and the other known differences](statement-views.md)
- [DDL on large tables](online-ddl.md)
- [Distributed queries](distributed-queries.md)
- [Disturbances beside the bookings](disturbances.md)
- [Encoding large results in parallel](parallel-exports.md)
- [Enforcing constraints](constraints.md)
- [Failure reports of other systems](failure-reports.md)
- [The fixed costs of a load](load-fixed-costs.md)
- [Fuzzing and sanitizers](fuzzing-and-sanitizers.md)
- [The history checker](history-checker.md)
- [Hot rows and interactive clients](hot-rows.md)
- [Input formats of loads](load-input.md)
- [Isolating transactions from bulk work](isolation.md)
- [Isolation on one shared disk](disk-isolation.md)
- [Isolation on the network](network-isolation.md)
- [Joins, subqueries and views on the primary](query-planning.md)
- [Labels of loads](load-labels.md)
- [Large commits](large-commits.md)
- [The load pipeline](load-pipeline.md)
- [Loads that depend on existing rows](load-modes.md)
- [The log protocol and its storage](log-protocol.md)
- [Membership](membership.md)
- [Memory bounds and admission](memory-bounds.md)
- [More files than descriptors](open-files.md)
- [The night after the release](night-after-the-release.md)
- [One binder for both endpoints](one-binder.md)
- [One merge for all replicas](shared-merges.md)
- [One scan must fail alone](scan-resources.md)
- [Page format](page-format.md)
- [Page-server durability and recovery](page-server-recovery.md)
- [Parquet types](parquet-types.md)
- [The position of `--since TIMESTAMP`](extract-times.md)
- [The primary's memory: recent versions, row cache and locks](primary-cache.md)
- [The publish protocol](publish-protocol.md)
- [Reading the head of a queue table](queue-tables.md)
- [Repairing the shards of dropped maps](dropped-shards.md)
- [Row blocks and column copies](row-blocks.md)
- [Runtime and simulation](runtime-and-simulation.md)
- [The scan path](scan-path.md)
- [The scan translator](scan-translator.md)
- [Secondary indexes in scans](index-scans.md)
- [SERIALIZABLE](serializable.md)
- [Shard placement, and loads across moves](shard-placement.md)
- [Shared scans](shared-scans.md)
- [Shared symbols: the CPU of loads and compaction](shared-symbols.md)
- [Speed gaps to PostgreSQL](sql-speed-gaps.md)
- [SQL execution on the primary](sql-execution.md)
- [Statements that stall their loop or exhaust the primary's memory](statement-stalls.md)
- [String compression](string-compression.md)
- [Sweeping stale index entries](index-sweep.md)
- [System catalogs](system-catalogs.md)
- [The transaction path](transaction-path.md)
- [Value parsing and the protocol loop](values-and-protocol.md)
- [Warming a standby's cache](standby-cache.md)
- [What a long snapshot retains](long-snapshots.md)
- [What a restarted log node can prove](log-recovery.md)
- [What is left in the tail](latency-tail.md)
- [Where privileges are checked](privilege-checks.md)
- [The whole-cluster simulation](cluster-simulation.md)
