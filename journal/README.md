# Journal

Each file records one design decision: the problem, the options with their numbers, the choice, and what failed. The figures are
those of the commit that was current then; [Benchmarks](../docs/benchmarks.md) has today's.

- [A cache of chunks on scan workers](chunk-cache.md)
- [Arrays, regular expressions and shared functions](arrays-and-functions.md)
- [Assigning keys to scan workers](scan-units.md)
- [Authentication and encryption](authentication-and-encryption.md)
- [The baseline](baseline.md)
- [Benchmarks of releases 0.1 to 0.3](earlier-benchmarks.md)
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
- [Deferred features](deferred-features.md)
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
- [Choosing an index while a scan runs](index-selection.md)
- [Statistics for the order of joins](join-statistics.md)
- [LISTEN and NOTIFY](notifications.md)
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
- [Timing the nights of release 0.4.0](night-series.md)
- [The transaction path](transaction-path.md)
- [Value parsing and the protocol loop](values-and-protocol.md)
- [Warming a standby's cache](standby-cache.md)
- [What a long snapshot retains](long-snapshots.md)
- [What a restarted log node can prove](log-recovery.md)
- [What is left in the tail](latency-tail.md)
- [Where privileges are checked](privilege-checks.md)
- [The whole-cluster simulation](cluster-simulation.md)
- [Continuous backup and restore: the design](backup-design.md)
- [Build time](build-time.md)
- [Bulk scheduling](bulk-scheduling.md)
- [The cluster version](cluster-version.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [Replacing a primary that runs but does not serve](degraded-primary.md)
- [Building DuckDB from source](duckdb-from-source.md)
- [The order of `keep-newer` extracts](extract-order.md)
- [Electing a standby before the lease ends](fast-failover.md)
- [Offloading large statements](large-statements.md)
- [Large writes beside transactions](large-writes-beside-transactions.md)
- [Exports](export.md)
- [Exact numerics in scans](exact-numerics-in-scans.md)
- [Failures and maintenance at 30,000 transactions/s](failures-under-load.md)
- [Log membership](log-membership.md)
- [Settings, replica counts and credentials without a restart](online-settings.md)
- [The log's fan-out to many page servers](log-fan-out.md)
- [Waits on the log path](log-path-latency.md)
- [Reads after a mass delete](mass-deletes.md)
- [Where the night's time goes](night-roofline.md)
- [The disk reads of scans and merges in the night](night-scan-reads.md)
- [The object store](object-store.md)
- [What an operator can see and end](operator-visibility.md)
- [Independent checks of the promises](promise-checks.md)
- [Why refreshes stayed at 283,000 rows/s](refresh-trace.md)
- [Choosing a replica by its latency](replica-choice.md)
- [Retention holds](retention-holds.md)
- [One row builder](row-builder.md)
- [A seal survives a change of replicas](seals-by-shard.md)
- [Segment footers on demand](segment-metadata.md)
- [Sessions that outlive the primary](sessions-across-failover.md)
- [The cost of a shard](shard-cost.md)
- [A load's bookkeeping at 1.2 billion rows](shuffle-bookkeeping.md)
- [Targets and measured state](targets.md)
- [Write flow control](write-flow-control.md)
- [Polling instead of sleeping](busy-polling.md)
- [Reverting a load, and reading the past](load-revert.md)
- [Staged loads](staged-loads.md)
- [Joining a large table with a small one on many workers](lookup-join.md)
- [Caching key ranges on the primary](range-cache.md)
- [The night at real size](real-size-night.md)
- [Several databases](databases.md)
- [Functions, triggers and temporary objects](routines.md)
- [Enums, and names in stored expressions](user-types.md)
- [Domains and citext](domains-and-citext.md)
- [Preloading small tables](table-preloading.md)
- [Measurements of single components](component-measurements.md)
- [Fencing the writers of an archive](backup-fencing.md)
- [The upgrade from 405b6710 is a full stop](cluster-version-2.md)
- [Testing large statements with the comparisons of small ones](forced-offloading.md)
- [Finding the log's members](log-discovery.md)
- [What an object without an access entry means](missing-access-entries.md)
- [Where the night's time goes on many machines](night-time-table.md)
- [Searching for further crashes from plain SQL](regression-files-and-random-parameters.md)
- [What a statement and its routines see](routine-visibility.md)
- [What a client has seen when its primary is lost](session-progress.md)
- [How a restored table finds its types, functions and sequences](table-restore-binding.md)
- [Suspected faults of backups that did not lose data](backup-leads.md)
- [The pipeline of a build task](build-pipeline.md)
- [The latency target, and what limits the night on one machine](latency-target.md)
- [A load's share on one machine](load-share-on-one-machine.md)
- [The CPU of the map phase](map-cpu.md)
- [The primary with many page servers](read-forwarding.md)
- [Moving scan work away from slow machines](scan-balancing.md)
- [The CPU of scans at 600 million rows](scan-cpu-at-size.md)
- [Suspected bugs in SQL that had no script](suspected-sql-bugs.md)
- [Loads and scans on worker hosts](worker-shares.md)
- [Old catalogs live in files](catalog-history-files.md)
- [Checking large statements in a history](ledger-checker.md)
- [Runs at the limits](runs-at-the-limits.md)
- [The night with interactive clients](interactive-night.md)

## Bugs

Each of these files records who found a bug, its cause, the fix or the failed attempts, and its test.

- [`accept-data-loss` reported an intact table as lost](bug-accepted-loss-reports-intact-table.md)
- [Commits that `accept-data-loss` gave up came back with their node](bug-accepted-loss-returns.md)
- [Tests of accepted losses had margins of 0.5 and 2 s](bug-accepted-loss-tests-have-short-margins.md)
- [An added node exited if it started before the log](bug-added-node-exits.md)
- [`node add --dir` ignored the cluster's port range](bug-added-node-ports.md)
- [Advisory locks were outside the memory budget](bug-advisory-lock-memory.md)
- [Concurrent groupings returned a group twice, crashed, or did not spill](bug-aggregate-partition-counts.md)
- [The strings of min() and max() took a scan worker beyond its budget](bug-aggregate-states-exceed-scan-memory.md)
- [Case mapping knew only ASCII letters](bug-ascii-only-case.md)
- [Bulk work did not yield to a backlog of transactions](bug-backlog-not-detected.md)
- [A backup checkpoint exhausted one loader after another](bug-backup-checkpoint-memory.md)
- [A backup that was copied over the directories was not restored](bug-backup-copied-over-directories.md)
- [A late upload of the present archiver set its head back](bug-backup-late-upload-rewinds-head.md)
- [A backup stayed `on` after its volume had lost a load's rows](bug-backup-misses-lost-image.md)
- [One host name whose lookups timed out prevented a failover](bug-blocked-host-lookups.md)
- [Constraints, message buffers and session listings grew with the connections](bug-buffers-and-constraints-of-each-session.md)
- [A burst of catalog queries exhausted the primary's memory](bug-burst-of-catalog-queries.md)
- [A burst of large reads exhausted the primary's memory](bug-burst-of-large-reads.md)
- [A cached plan kept calling a function that another had hidden](bug-cached-plan-calls-hidden-function.md)
- [A cancel request was lost while its session waited for a primary](bug-cancel-is-lost-during-failover.md)
- [Cancel requests with wrong keys exhausted a gateway's descriptors](bug-cancel-requests-exhaust-gateway-descriptors.md)
- [A cancel request through another gateway was lost while its session waited for a primary](bug-cancel-through-another-gateway.md)
- [A canceled unique index kept rejecting rows](bug-canceled-index-rejects-rows.md)
- [All cascades and checks ran before any AFTER trigger](bug-cascades-run-before-all-triggers.md)
- [Idle sessions kept whole copies of the catalog](bug-catalog-versions-of-idle-sessions.md)
- [postgres.js never prepared an outdated statement again](bug-changed-result-after-bind.md)
- [Defining a CHECK that calls a routine read freed memory](bug-check-reads-freed-routine.md)
- [A CHECK ignored REVOKE EXECUTE, and the role of a cascade](bug-check-runs-with-wrong-privileges.md)
- [A change of a column's collation kept its expression indexes](bug-collation-change-keeps-expression-index.md)
- [ALTER COLUMN TYPE used the wrong context](bug-column-type-changes.md)
- [Four commands differed from their documentation](bug-command-line-differences.md)
- [A transaction committed after its client had received 25P04](bug-commit-after-transaction-timeout.md)
- [`--since TIMESTAMP` overwrote later commits](bug-commit-time-before-validation.md)
- [The primary missed a commit that a scan had returned](bug-commit-visible-to-scans-first.md)
- [A committed pipeline was reported as rolled back](bug-committed-pipeline-reported-as-rolled-back.md)
- [Each session kept its own compiled functions](bug-compiled-functions-of-each-session.md)
- [An index or generated column refused text || integer](bug-concatenation-is-never-immutable.md)
- [DROP INDEX CONCURRENTLY never ended beside overlapping transactions](bug-concurrent-index-drop-never-ends.md)
- [A failed pipeline undid CREATE INDEX CONCURRENTLY](bug-concurrent-index-not-committed.md)
- [Log nodes read all concurrent large transactions for each one](bug-concurrent-large-transactions-read-quadratically.md)
- [Concurrent `node remove` commands removed a role's last node](bug-concurrent-node-removals.md)
- [Concurrent large `CREATE TABLE AS` statements got the same staging map](bug-concurrent-staging-tables-share-ids.md)
- [The conditional upload of a backup's head mishandled two retries](bug-conditional-head-upload-retries.md)
- [A returning log node overwrote commits made after an accepted loss](bug-constant-term-skip.md)
- [Constraint errors showed rows to a role without SELECT](bug-constraint-detail-shows-rows.md)
- [The documents contradicted each other](bug-contradicting-documents.md)
- [%TYPE ignored the privileges of its table's schema](bug-copied-type-ignores-schema-usage.md)
- [A scan COPY changed values](bug-copy-changes-values.md)
- [A scan COPY stayed published after its pipeline had failed](bug-copy-in-pipeline.md)
- [A scan COPY showed stored values and used sequences without privileges](bug-copy-privileges.md)
- [`cluster up` of a copy reported the running original as its own](bug-copy-reports-original.md)
- [One COPY line exhausted memory](bug-copy-row-expansion.md)
- [A scan COPY loaded another table than the one that it had checked](bug-copy-table-by-name.md)
- [A copy of a cluster used the added nodes of its original](bug-copy-uses-added-nodes.md)
- [A correlated volatile query ran once for equal outer values](bug-correlated-volatile-query.md)
- [CREATE TABLE AS refused parameters](bug-create-table-as-refuses-parameters.md)
- [sidedb_current_lsn() was later than its own snapshot](bug-current-lsn-follows-snapshot.md)
- [SCROLL and WITH HOLD cursors ignored a SET between fetches](bug-cursor-computed-at-declare.md)
- [COMMIT and ROLLBACK without BEGIN left cursors open](bug-cursor-outlives-implicit-transaction.md)
- [A cursor resolved a `regclass` literal at `FETCH`](bug-cursor-resolves-literal-late.md)
- [Open cursors copied the write set without a bound](bug-cursor-write-set-copies.md)
- [A damaged log entry stalled readers of the intact records before it](bug-damaged-entry-stalls-readers-before-it.md)
- [A load was published with lost or damaged files](bug-damaged-staged-files.md)
- [Uploads that the disks had damaged were published](bug-damaged-uploads-published.md)
- [DDL would have aborted the primary for a missing table](bug-ddl-aborts-for-missing-table.md)
- [Two kinds of DDL in a routine were refused needlessly](bug-ddl-in-routine-refused-needlessly.md)
- [DDL on triggers and metadata blocked readers](bug-ddl-lock-modes.md)
- [DDL that waited for other DDL blocked its table's readers](bug-ddl-waits-with-table-lock.md)
- [`DEALLOCATE ALL` dropped the unnamed statement](bug-deallocate-all-drops-unnamed-statement.md)
- [A deferred check ignored cancel and transaction_timeout](bug-deferred-check-ignores-cancel.md)
- [A delete load hid keys without a row from keep-newer](bug-delete-load-of-absent-key.md)
- [Files that were deleted under a running page server went unnoticed](bug-deleted-segment.md)
- [Printed expressions changed their meaning](bug-deparsed-expressions.md)
- [A deposed primary answered from its old catalog](bug-deposed-primary-answers-from-old-catalog.md)
- [Describe returned the columns from before DDL](bug-describe-returns-outdated-columns.md)
- [Offloaded statements took all of the primary's descriptors](bug-descriptors-of-offloaded-statements.md)
- [The test of the reported disk rate failed on a busy machine](bug-disk-rate-test-bounds-every-report.md)
- [A page server with lost commits was confirmed by a truncated log](bug-diverged-server-behind-truncated-log.md)
- [Two drains around a failover left no node that could become primary](bug-drain-leaves-no-candidate.md)
- [A drain waited for a sealed load without saying so](bug-drain-waits-for-load.md)
- [DROP PROCEDURE could drop another overload](bug-drop-procedure-takes-other-overload.md)
- [Snapshots lost a dropped index or table whose shard had moved](bug-dropped-staging-map.md)
- [`pg_dump` failed beside temporary tables](bug-dump-beside-ddl.md)
- [`pg_dump` failed for a table of over 100,000 rows](bug-dump-exceeds-row-budget.md)
- [`pg_dump` exited with 0, and its output did not restore](bug-dump-omits-dependencies.md)
- [A dump had a function before the relation of its default](bug-dump-orders-function-before-its-default.md)
- [A restored view called another overload](bug-dumped-call-changes-overload.md)
- [An index run was merged endlessly under a long snapshot](bug-endless-index-merge.md)
- [The controller can move the same shards back and forth without end](bug-endless-rebalancing.md)
- [Two "endless" test queries ended after two seconds](bug-endless-test-queries-run-out-of-memory.md)
- [After one failover, psycopg committed halves of its later pipelines](bug-error-at-sync-splits-psycopg-pipelines.md)
- [An eviction just before the loss of a disk loses shards](bug-eviction-leaves-one-copy.md)
- [Rows much larger than their text aborted loaders](bug-expanding-rows.md)
- [An export beside TRUNCATE exited with 1](bug-export-beside-truncate-is-final.md)
- [Only the scan workers' user could read an export](bug-export-ignores-umask.md)
- [`24:00:00` became an invalid Parquet time](bug-export-invalid-parquet-time.md)
- [An incremental export changed the text of deleted keys](bug-export-misspells-deleted-keys.md)
- [A materialized view without data was exported as an empty table](bug-export-of-unpopulated-view.md)
- [Exports deleted each other's files, and a paused worker added one](bug-exports-share-a-directory.md)
- [`--since TIMESTAMP` undid the last commits of a term](bug-extract-during-last-commit.md)
- [An earlier extract inserted a key that a later update had ignored](bug-extract-inserts-ignored-key.md)
- [`--since TIMESTAMP` undid commits that were not yet durable at that time](bug-extract-misses-undurable-commit.md)
- [`--since` refused every time in the outage of a busy primary](bug-extract-refused-after-failover.md)
- [`keep-newer` skipped a row whose commit was acknowledged before `--since`](bug-extract-skips-acknowledged-commit.md)
- [A test of extract positions ordered three statements by sleeps](bug-extract-test-orders-statements-by-sleeps.md)
- [An earlier extract overwrote a later one on a quiet log](bug-extracts-of-one-position.md)
- [A rollback after an index build aborted the primary](bug-failed-pipeline-aborts-primary.md)
- [A failover left TypeORM's pooled connection in the lost block](bug-failed-rollback-to-leaves-pool-in-lost-block.md)
- [A failover made a pipeline's `BEGIN` fail, and its statements committed one by one](bug-failover-skips-begin.md)
- [One far-future clock reading stopped tombstone collection](bug-far-future-clock.md)
- [A load is published if all replicas lose its files after their last confirmation](bug-files-lost-after-last-confirmation.md)
- [The files of a load outlived the accepted loss of its record](bug-files-of-lost-load.md)
- [After the loss of a log majority, whole shards were lost](bug-flushed-commits-after-accepted-loss.md)
- [Another segment's block or file passed the checksums](bug-foreign-block.md)
- [A foreign key that was added after DISABLE TRIGGER ALL was not enforced](bug-foreign-key-added-after-disable-trigger.md)
- [A page server took no move after one copy had not fitted](bug-full-disk-mark-outlives-table.md)
- [Full log disks were never truncated](bug-full-log-disks.md)
- [`DROP TABLE` could not free a full page server disk](bug-full-page-server-disk.md)
- [One scan worker with a full disk failed large statements at random](bug-full-scan-worker-fails-large-statements.md)
- [One scan worker with a full disk failed the queries of all](bug-full-scan-worker-fails-queries.md)
- [A cancel through another gateway missed a waiting statement](bug-gateway-cancel-waiting-statement.md)
- [A grant showed a relation's earlier definition](bug-grant-shows-earlier-definition.md)
- [A heavy writer beside paused page servers stopped all commits](bug-heavy-writer-fills-log-for-everybody.md)
- [A replica that had lost a snapshot's history counted as complete](bug-history-lost-in-partition.md)
- [The history of one row exhausted a page server's memory](bug-history-of-one-row.md)
- [A hold gave a deleted row after `accept-data-loss --force`](bug-hold-gives-deleted-row-after-forced-rewind.md)
- [A range read over a frequently updated row stopped all reads](bug-hot-row-range-read.md)
- [A node whose disk hung was shown as `up`](bug-hung-disk-shown-as-up.md)
- [An uncommitted large `INSERT` blocked the other loads of its table](bug-idle-large-write-reserves-table.md)
- [128 idle large writes made every load fail](bug-idle-large-writes-exhaust-loads.md)
- [Idle cursors and lock waiters delayed other reads](bug-idle-statements-keep-read-permits.md)
- [An idle transaction kept every later version](bug-idle-transaction-keeps-all-history.md)
- [Scan workers that still answered probes failed or blocked distributed queries](bug-impaired-scan-workers.md)
- [A log record could leave a table without the map of an index](bug-index-both-pending-and-used.md)
- [`loads list` showed the table of a finished index build as "(dropped)"](bug-index-build-listed-as-dropped.md)
- [An online index build beside TRUNCATE reported an internal id](bug-index-build-of-dropped-rows.md)
- [CREATE INDEX beside a join of its table ended the primary](bug-index-created-during-planning.md)
- [A repeated `accept-data-loss --force` omitted its warning](bug-interrupted-force-warning.md)
- [After `08007`, a session lacked the changes of its functions](bug-interrupted-routine-changes-session.md)
- [A test of interrupted requests did not wait until they had started](bug-interruption-test-races-with-the-switchover.md)
- [COPY and loads ignored the fields of an interval column](bug-interval-fields-in-input.md)
- [DDL of a large table ignored IntervalStyle](bug-interval-style-in-large-ddl.md)
- [A primary that reached only the log nodes kept its role](bug-isolated-primary.md)
- [The recheck after a lock wait did not read a joined `UNION ALL` again](bug-joined-union-recheck.md)
- [keep-newer skips a row that a large write left out](bug-keep-newer-skips-excluded-row.md)
- [keep-newer overwrote the commits during a stream](bug-keep-newer-stream.md)
- [Can a role make another role's load be skipped?](bug-label-of-another-role.md)
- [DDL on a large table ignored the session's time zone](bug-large-table-ddl-time-zone.md)
- [A large transaction took several times its size on every log node and page server](bug-large-transaction-reaches-every-node.md)
- [With a large catalog, no standby took over](bug-large-transfer-timeout.md)
- [A large `UPDATE` locked up to 100,000 rows before it was offloaded](bug-large-update-locks-rows.md)
- [A large write got 55P03 beside an index build](bug-large-write-races-with-index-build.md)
- [A large write failed for a conflict that no longer existed](bug-large-write-reports-removed-conflict.md)
- [A load with a future `--since` could report a timeout](bug-last-attempt-hides-the-refusal.md)
- [An update load evaluated CHECK constraints in UTC](bug-load-check-time-zone.md)
- [`sidedb load` could stall commits through its temporary files](bug-load-command-dirty-pages.md)
- [A load skipped a link without a target](bug-load-dangling-link.md)
- [A load of a Delta Lake directory included removed rows](bug-load-delta-directory.md)
- [A load of a compressed or Parquet file failed with "the file changed" after a loader died](bug-load-fails-after-helper-dies.md)
- [A file that was rewritten during its decoding was published as a mixture](bug-load-file-rewritten.md)
- [A load through one large loader stalled and exited with 75](bug-load-full-send-queue.md)
- [An import directory with `[` in its path was skipped](bug-load-import-directory-as-pattern.md)
- [Files on several loaders lost their order](bug-load-imported-file-order.md)
- [Loads stored other values than their input had](bug-load-input-misread.md)
- [Loads misread JSON intervals and decimal commas in arrays, and refused two writers](bug-load-intervals-and-arrays.md)
- [A load left the planner with outdated statistics](bug-load-leaves-stale-statistics.md)
- [A literal Z in --date-format was shifted by --time-zone](bug-load-literal-utc.md)
- [A literal zone in --date-format was ignored](bug-load-literal-zone.md)
- [Loads misread empty and bracketed option values](bug-load-option-values.md)
- [A zoned Parquet midnight became the previous day](bug-load-parquet-zoned-day.md)
- [`**` loaded only one level of directories](bug-load-recursive-wildcard.md)
- [Loads repeated sequence values beside ALTER SEQUENCE](bug-load-repeats-sequence-values.md)
- [A load exited with 0 after its publish record was lost](bug-load-reports-lost-publish.md)
- [`--encoding SJIS` turned NULLs into text](bug-load-shift-jis-backslash.md)
- [Three small differences of loads from their documentation](bug-load-small-differences.md)
- [A load stored a value that was cut off](bug-load-stores-truncated-value.md)
- [A partition of a Delta Lake table was loaded with its removed rows](bug-load-table-subdirectory.md)
- [Wildcards loaded the uncommitted output of a job](bug-load-uncommitted-files.md)
- [Loads refused valid input](bug-load-valid-input-refused.md)
- [Loads waited far too long for a paused or full page server](bug-load-waits-for-page-server.md)
- [A loader that reached no page server failed small loads](bug-loader-without-page-servers.md)
- [Row and table locks differed from PostgreSQL](bug-lock-differences.md)
- [A long queue for one lock stalled the primary](bug-lock-queue-stalls-primary.md)
- [A scan under a lock lacked the previous holder's commit](bug-lock-reply-before-durable-commit.md)
- [FOR UPDATE returned a row that its select list had written](bug-locking-query-returns-written-row.md)
- [Nodes kept state from before an accepted loss](bug-log-checkpoint-after-accepted-loss.md)
- [A restarted log node did not catch up beside writes](bug-log-node-does-not-catch-up.md)
- [After `accept-data-loss --force`, no primary could commit](bug-log-node-keeps-discarded-commit-position.md)
- [One log node that missed an upgrade made the others look rolled back](bug-log-node-of-earlier-release.md)
- [Temporary tables exhausted the memory of all log nodes](bug-log-nodes-keep-catalog-changes.md)
- [A recovering log node never freed its full disk](bug-log-repair-on-full-disk.md)
- [The log waits although a majority is intact (not fixed)](bug-log-waits-beside-dead-node.md)
- [A login waited 10 s for a replaced primary, and was then refused](bug-login-waits-for-replaced-primary.md)
- [A long hold did not drain a connection pool](bug-long-hold-does-not-drain-a-pool.md)
- [One overloaded idle period ended a long night](bug-long-night-lost-its-table.md)
- [Printing arrays of long numbers ignored timeouts](bug-long-number-conversion-timeout.md)
- [Commands exited with 0 although their output was lost](bug-lost-command-output.md)
- [Files that were lost under a running log node went unnoticed](bug-lost-log-files.md)
- [The test of lost outputs usually excluded the worker that it had to kill](bug-lost-output-test-excludes-its-victim.md)
- [MAINTAIN did not allow REFRESH](bug-maintain-does-not-allow-refresh.md)
- [A `MERGE` with `SET (a, b) = ...` ended the node](bug-merge-crashes-parser.md)
- [A merged replica can keep the rows of released holds](bug-merged-run-keeps-rows-of-released-holds.md)
- [Transactions filled a disk that had no room for a whole shard](bug-merges-on-half-full-disk.md)
- [The migration steps depended on the source's output formats](bug-migration-output-formats.md)
- [Settings were misread or wrongly refused](bug-misread-settings.md)
- [`cluster down` left a node running, and `cluster start` started nothing](bug-missed-node-processes.md)
- [An unmounted volume made replace-table delete rows](bug-missing-import-directory.md)
- [A missing table `public.pg_...` gave `0A000` instead of `42P01`](bug-missing-table-with-catalog-prefix.md)
- [Parsing SET (a, b) = ... took exponential memory](bug-multiple-column-assignment-memory.md)
- [Defaults, views and type changes differed from PostgreSQL](bug-names-in-stored-definitions.md)
- [A rollback through nested savepoints hid committed rows](bug-nested-savepoint-hides-rows.md)
- [An older executable overwrote the log's control file](bug-newer-log-format.md)
- [The night's loaded period left out most merges](bug-night-left-out-merges.md)
- [Some booking nights had stalls of hundreds of milliseconds](bug-night-stalls.md)
- [A log node that was reached under two names counted as a majority](bug-node-counted-twice.md)
- [Nodes that outlived a restore kept the abandoned history](bug-nodes-outlive-restore.md)
- [A notification for an ended session crashed the primary](bug-notification-for-an-ended-session.md)
- [One commit closed all listeners, or stalled an event loop](bug-notifications-counted-for-each-listener.md)
- [Notifications were not in the order of their commits](bug-notifications-out-of-commit-order.md)
- [Object ids had no limit](bug-object-ids-without-limit.md)
- [A page server that was over half full could not be rebuilt](bug-old-files-block-rebuild.md)
- [ON CONFLICT DO NOTHING failed beside an index that was being dropped](bug-on-conflict-ignores-pending-index.md)
- [One loader with a full disk failed every load that spills](bug-one-full-loader.md)
- [One slow sample took a machine's network limit to its minimum](bug-one-slow-sample-cuts-a-limit.md)
- [TRUNCATE and DROP could ignore an open portal](bug-open-portal-check-uses-old-plan.md)
- [IN, BETWEEN and equal expressions differed from PostgreSQL](bug-operand-types-and-equal-expressions.md)
- [A transaction with much DDL aborted the primary](bug-oversized-ddl-record.md)
- [A transaction cannot read a large table that it has rewritten](bug-own-rewrite-after-snapshot.md)
- [Page servers exceeded their memory budget in three ways](bug-page-server-memory.md)
- [A page server that was paused during a restore served the abandoned rows](bug-page-server-paused-during-restore.md)
- [Removing a page server failed DDL, or was refused after its drain](bug-page-server-removal.md)
- [`log accept-data-loss` damaged page servers that it rewound](bug-page-server-rewind.md)
- [`COPY FROM` through lib/pq failed when its input backed up](bug-parameter-status-during-copy.md)
- [Partial partitions stopped maintenance](bug-partial-partitions.md)
- [The test of a paused load timed out on a busy machine](bug-paused-load-test-timeout.md)
- [Clients that did not read took a scan worker far beyond its budget](bug-paused-readers-exhaust-scan-worker.md)
- [A pinned scan lost its privileges on a dropped table](bug-pinned-scan-dropped-grants.md)
- [A pipeline lost all but its last index](bug-pipeline-discards-index.md)
- [A client with a long pipeline kept its locks after it disconnected](bug-pipelined-client-disconnect.md)
- [A later error in a pipeline undid DISCARD ALL](bug-pipelined-discard-rolled-back.md)
- [Window keys and array conversions ignored timeouts](bug-planning-ignores-timeout.md)
- [PL/pgSQL converted the fields of the rows that it returned](bug-plpgsql-converts-returned-rows.md)
- [Polymorphic parameters had other types than in PostgreSQL](bug-polymorphic-families-share-a-type.md)
- [Bind with Flush took no snapshot, and Execute refused a SCROLL cursor](bug-portal-snapshot-and-scroll.md)
- [Prepared statements kept the old types of their literals](bug-prepared-literal-types.md)
- [A transaction on the primary failed with `72000`](bug-primary-snapshot-too-old.md)
- [A restarted primary ignored the values of `settings set`](bug-primary-starts-without-stored-settings.md)
- [A primary that reached no page server was never replaced](bug-primary-without-page-servers.md)
- [psycopg cannot close a named cursor that it has not declared (open)](bug-psycopg-closes-undeclared-cursor.md)
- [The commit of a large write ignored timeouts and deadlocks](bug-publish-of-large-write-is-no-lock-wait.md)
- [A load was published seconds after its command was killed](bug-publish-outlives-driver.md)
- [A load waited without end beside overlapping transactions](bug-publish-starvation.md)
- [A waiting publish held its table locks](bug-publish-table-locks.md)
- [A publish waited for unrelated inserts and loads](bug-publish-unrelated-waits.md)
- [WHEN query_canceled never caught](bug-query-canceled-is-never-caught.md)
- [Each read of a queue's head passed a mass delete again](bug-queue-head-repeats-pass.md)
- [The recheck after a lock wait skipped rows or kept old LATERAL values](bug-read-committed-recheck.md)
- [A large INSERT in a read-only transaction advanced a permanent sequence](bug-read-only-load-advances-sequence.md)
- [A read-only transaction could not write a temporary table](bug-read-only-refuses-temporary-tables.md)
- [A load that had rebuilt lost uploads failed while their second replica restarted](bug-rebuilt-load-aborts-during-restart.md)
- [A page server was `up` before it had the catalogs of a hold](bug-recovered-without-held-catalogs.md)
- [A second reader restarted a recursive WITH query](bug-recursive-query-read-twice.md)
- [Copies did not fit, and were never placed elsewhere](bug-redundancy-not-restored.md)
- [A refresh blocked the readers of its view while its query ran](bug-refresh-blocks-readers.md)
- [A role with MAINTAIN could run its own function as a view's owner](bug-refresh-reads-temporary-view-of-maintainer.md)
- [A regclass literal of a trigger or a parameter followed its name](bug-regclass-literal-of-routine-follows-name.md)
- [Statements that PostgreSQL runs failed with another SQLSTATE than 0A000](bug-regression-sqlstates.md)
- [Renames and catalog lookups skipped privilege checks](bug-rename-privileges.md)
- [A routine stored an enum label that had been renamed](bug-renamed-enum-label-in-variable.md)
- [Sessions followed the old name of a renamed role](bug-renamed-role-in-sessions.md)
- [Reordered log nodes made an intact node declare its disk lost](bug-reordered-log-nodes.md)
- [A repair waits for a held table that a rewind has dropped (open)](bug-repair-waits-for-rewound-held-table.md)
- [A page server that missed a restore served the abandoned history](bug-repeated-term-after-restore.md)
- [Replaced large rows were never reclaimed](bug-replaced-large-rows.md)
- [A table created just after `node add` got too few replicas](bug-replica-count-after-node-add.md)
- [`TRUNCATE` and rewrites lowered a table's replica count](bug-replica-count-after-rewrite.md)
- [DISCARD ALL dropped the role of the startup packet](bug-reset-drops-startup-role.md)
- [A restart soon after a drop lost another table](bug-restart-after-drop.md)
- [`restore --time` missed the clock steps that release 405b6710 had archived](bug-restore-time-in-released-archive.md)
- [A resumed load kept sequence values that setval had released](bug-resumed-load-setval.md)
- [After a switchover, cached statements failed for the rest of the connection](bug-resumption-drops-prepared-statements.md)
- [A failover let the log exceed `log_retention_limit_bytes`](bug-retention-limit-after-failover.md)
- [A revert brought back the rows of a load that had been reverted](bug-revert-restores-reverted-rows.md)
- [A rewind of the page servers made every hold unreadable](bug-rewind-discards-held-catalogs.md)
- [Rollbacks to savepoints delayed the detection of unrelated deadlocks](bug-rollbacks-delay-deadlock-detection.md)
- [A rolled-back log directory lost acknowledged commits](bug-rolled-back-log-directory.md)
- [A rolled back restart advanced its sequence](bug-rolled-back-sequence-restart.md)
- [A test of round trips failed for about one seed in 25](bug-round-trip-test-tail.md)
- [Invalid procedures and triggers were accepted](bug-routine-definitions-lack-checks.md)
- [`update` loads grew a row until the primary could not read it](bug-row-growth.md)
- [After a large UPDATE, scans read the whole table row by row](bug-scan-after-large-update.md)
- [Some aggregates had wrong results on scans](bug-scan-aggregate-translation.md)
- [A long cast in a scan ignored cancel and timeout](bug-scan-cast-ignores-cancel.md)
- [Closing a scan raced with its running tasks](bug-scan-close-races-with-tasks.md)
- [Collecting aggregates and wide sorts did not spill](bug-scan-collecting-aggregates.md)
- [Queries that spill alone failed beside each other](bug-scan-concurrent-spilling.md)
- [A correlated aggregate under IN was NULL in scans](bug-scan-correlated-total.md)
- [Scan cursors computed rows that were never fetched](bug-scan-cursor-computes-ahead.md)
- [Scan cursors ignored a SET between their fetches](bug-scan-cursor-ignores-settings.md)
- [A regular expression with an empty group did not match in scans](bug-scan-empty-regex-group.md)
- [A filter above a full join lost rows](bug-scan-full-join-filter.md)
- [A grouping above a large join failed instead of spilling](bug-scan-grouping-above-join.md)
- [Groupings failed instead of spilling](bug-scan-grouping-memory.md)
- [A held scan cursor used the settings of later transactions](bug-scan-held-cursor-settings.md)
- [Idle cursors took the memory of other scans, and exceeded every budget](bug-scan-idle-cursor-memory.md)
- [A long IN list reordered the rows below a LIMIT](bug-scan-in-list-reorders-rows.md)
- [A left join raised the error of a row that it did not have](bug-scan-left-join-filter-error.md)
- [A filtered join with LIMIT crashed the scan worker](bug-scan-limit-flushes-earlier-operators.md)
- [A correlated LIMIT ignored the order of its input](bug-scan-limit-ignores-input-order.md)
- [A scan lost the rows of a subquery with LIMIT](bug-scan-limit-loses-rows.md)
- [A prepared scan read its literals in the current time zone](bug-scan-literal-time-zone.md)
- [LOCK took the snapshot of a REPEATABLE READ scan](bug-scan-lock-takes-snapshot.md)
- [Interrupting planning could end the scan worker](bug-scan-planning-interrupt-in-noexcept.md)
- [PREPARE on the scan endpoint did not find an enum](bug-scan-prepare-misses-enum.md)
- [An outer join on a key ran as a nested loop](bug-scan-quadratic-outer-join.md)
- [An outer range join that ended early never returned](bug-scan-range-join-hang.md)
- [A congested network made distributed queries start again and again](bug-scan-recomputation-storm.md)
- [A recursive scan that met a NaN failed with an internal error](bug-scan-recursion-nan.md)
- [A join in a recursive query lost matches](bug-scan-recursive-join-filter.md)
- [Several large DISTINCT aggregates failed instead of spilling](bug-scan-several-distinct-aggregates.md)
- [Grouping sets over an outer join returned uninitialized memory](bug-scan-shared-null-mask.md)
- [A grouping that ended early leaked the strings of min() and max()](bug-scan-string-extremes-leak.md)
- [A grouping that ended early leaked the states of some sums](bug-scan-sum-state-leaks.md)
- [A scan worker used three times its memory_bytes](bug-scan-total-memory.md)
- [A grouping that ran out of memory crashed its worker](bug-scan-uninitialized-states.md)
- [Rows of more than 256 KiB of fixed-size columns killed a scan worker](bug-scan-wide-join.md)
- [Window frames of scans had negative sizes, or missed infinite peers](bug-scan-window-frames.md)
- [An idle scan worker kept gigabytes of free memory](bug-scan-worker-keeps-free-memory.md)
- [Scans could not pin a position after an interrupted election](bug-scans-after-interrupted-election.md)
- [Sequences did not follow their transaction](bug-sequence-changes-in-transactions.md)
- [Sequence functions skipped privilege checks](bug-sequence-privileges.md)
- [A foreign key error was not a recorded read](bug-serializable-foreign-key-error.md)
- [Session statements differed from PostgreSQL](bug-session-statement-differences.md)
- [`node remove` killed another page server](bug-shared-data-directory.md)
- [A directed simulation timed out in its set-up](bug-simulated-placement-timeout.md)
- [One late answer of a loader stopped a build for 25 s](bug-slow-loader-loses-map-output.md)
- [Slow log disks prevented elections and recovery](bug-slow-log-syncs.md)
- [Volume snapshots across a load restored an unreadable table](bug-snapshots-across-load.md)
- [The test of spilled outputs needed every worker in its one query](bug-spill-test-needs-every-worker-at-once.md)
- [A STABLE trigger of a cascade saw its statement's writes](bug-stable-trigger-of-cascade-sees-writes.md)
- [Stale index entries failed a one-row query](bug-stale-entries-exceed-row-budget.md)
- [A frozen primary returned stale rows to a transaction with a row lock](bug-stale-read-under-row-lock.md)
- [The expected failure for a stalled coordinator depended on the machine's load](bug-stalled-coordinator-test-fails-for-another-reason.md)
- [The statement cache grew without a bound](bug-statement-cache-memory.md)
- [New sessions got parameter types from before an ALTER TABLE](bug-statement-cache-old-types.md)
- [A statement changed a new row at a key that a load had deleted](bug-statement-changes-row-inserted-after-load-deletion.md)
- [A statement failed instead of waiting for the migration that it needed](bug-statement-fails-before-uncommitted-ddl.md)
- [A statement followed a new row's key change after a load had deleted its own row](bug-statement-follows-key-change-after-load-deletion.md)
- [Comments and strings hid tokens from the estimate of parsing memory](bug-statement-size-estimate.md)
- [`status` reported a missing replica just after a page server was added](bug-status-misses-new-page-server.md)
- [`status` showed no process for a node that restarted in place](bug-status-misses-restarting-process.md)
- [A `CHECK` without an expression ended a loader](bug-stored-text-without-expression.md)
- [Views of release 0.1.0 failed after the upgrade](bug-stored-views-after-upgrade.md)
- [A subquery without an alias shifted the statements after it](bug-subquery-alias-offsets.md)
- [An assignment to a subscript in PL/pgSQL gave a misleading error](bug-subscript-assignment-has-wrong-error.md)
- [A switchover interrupted short transactions that overlapped](bug-switchover-interrupts-overlapping-transactions.md)
- [Under systemd, bulk work competed with transactions as an equal](bug-systemd-scheduling-groups.md)
- [A restored table could get names that `CREATE TABLE` would not give](bug-table-restore-creates-unusable-names.md)
- [A restore into an unpopulated materialized view reported success](bug-table-restore-into-unpopulated-view.md)
- [A restore in place did not advance a sequence that the column got later](bug-table-restore-misses-later-sequence.md)
- [A restored table had a valid check that its rows violated](bug-table-restore-trusts-function-check.md)
- [`CREATE TABLESPACE` beside an edited statement ended the node](bug-tablespace-crashes-parser.md)
- [The budget of bulk work accepted a p99 of more than twice the idle one](bug-tail-target-above-promise.md)
- [An uncommitted temporary table blocked all DDL](bug-temporary-table-blocks-ddl.md)
- [A test could lose the ports of its stopped cluster](bug-test-clusters-share-ports.md)
- [Four test statements ended by themselves soon after their timeout](bug-test-statements-end-near-their-timeouts.md)
- [Tests could go on before a paused node had stopped](bug-tests-race-with-pausing-threads.md)
- [The test of the night's timeline expected a slow transaction in every short night](bug-timeline-test-expects-slow-transactions.md)
- [Frequent TRUNCATEs beside a snapshot stalled the page servers](bug-truncates-stall-page-servers.md)
- [The test of unconfirmed replies could wait forever](bug-unconfirmed-replies-test-blocks-itself.md)
- [Notifications, notices and handled errors had no memory charge](bug-uncounted-notifications-and-errors.md)
- [Settings, names, operands and plans escaped the session's memory bound](bug-uncounted-session-state.md)
- [A grant or password took effect before it was durable](bug-undurable-grant.md)
- [Errors in values that PostgreSQL never computes](bug-unneeded-value-errors.md)
- [A query that was never prepared failed beside ADD COLUMN](bug-unprepared-query-beside-ddl.md)
- [A role without privileges could block its own revocation](bug-unprivileged-schema-lock.md)
- [Scans of unreadable shards waited too long, or failed too widely](bug-unreadable-shard-errors.md)
- [Test changes and fixes without a second review](bug-unreviewed-test-changes.md)
- [A page server whose writes failed counted as healthy](bug-unwritable-page-server.md)
- [Update loads had no backpressure](bug-update-load-backpressure.md)
- [The disk space for an update load is not reserved](bug-update-space-not-reserved.md)
- [An UPDATE succeeded because of a commit that was not durable](bug-update-succeeds-on-lost-commit.md)
- [Two single-row inserts deadlocked](bug-upsert-lock-order.md)
- [Four valid statements failed only above the row budget](bug-valid-statements-fail-above-row-budget.md)
- [VALIDATE CONSTRAINT missed an orphan that changed its key](bug-validation-misses-moved-orphan.md)
- [pg_get_viewdef failed or changed the meaning of a view](bug-view-definition-text.md)
- [A view over a function of a table's rows followed that table's columns](bug-view-over-table-function.md)
- [A waiting `COPY` kept the locks of a killed client](bug-waiting-copy-outlives-client.md)
- [A view of a whole row depended on every column](bug-whole-row-view-dependency.md)
- [RANGE frames with an offset in months differed near the end of a month](bug-window-frame-month-offset.md)
- [Invalid window frames had the wrong SQLSTATE](bug-window-frame-sqlstate.md)
- [An accepted loss kept a load's rows and forgot its label](bug-accepted-loss-forgets-labels.md)
- [DROP INDEX CONCURRENTLY reported success at a cancel or timeout](bug-concurrent-index-drop-hides-timeout.md)
- [A node of a copied directory joined the running original](bug-copy-joins-original.md)
- [An earlier extract lost its columns to a later update](bug-extract-loses-columns.md)
- [An extract restored deleted rows in a table that had replaced its own](bug-extract-of-replaced-table.md)
- [A grant showed values that were overwritten before it](bug-grant-shows-overwritten-values.md)
- [Nodes could disagree about time zones](bug-host-time-zone-rules.md)
- [A repeated `keep-newer` load overwrote the commits since its first run](bug-keep-newer-retry.md)
- [Three wrong loads that only a notice or the manual excused](bug-load-excused-by-a-notice.md)
- [A failed extract emptied or truncated a table](bug-load-failed-extract.md)
- [A CR in the first record merged all lines of a text file](bug-load-mixed-line-terminators.md)
- [The next CREATE TABLE replaced a table that a load had filled](bug-loaded-table-id-reused.md)
- [The migration guide exported only the stored columns of plain tables](bug-migration-exports-plain-tables.md)
- [Offloaded writes that differed from the primary's](bug-offloaded-write-differences.md)
- [An aggregate over an ordered window partition returned another partition's value](bug-ordered-window-partition.md)
- [Two features needed the case that a citext key does not keep](bug-citext-keys-lose-case.md)
- [A large UPDATE ignored ON UPDATE RESTRICT](bug-large-update-ignores-restrict.md)
- [A load was published after all replicas had lost its files](bug-publish-without-files.md)
- [The recheck after a row lock chose other rows than PostgreSQL](bug-recheck-imitates-planner.md)
- [A revert restored rows that violated a CHECK](bug-revert-skips-checks.md)
- [A large UPDATE after DDL left generated columns unchanged](bug-rewrite-keeps-generated-values.md)
- [A scan COPY wrote in a read-only session](bug-scan-copy-ignores-read-only.md)
- [A row that a SCROLL cursor fetched again ignored a SET](bug-scroll-refetch-ignores-set.md)
- [An update load changed a key's spelling, but not what was computed from it](bug-update-changes-key-spelling.md)

[Warehouses' files](warehouse-files.md) covers S3 inputs, partition directories, escapes and rejected records, and
[skipping a record](bug-skipped-records.md) the two wrong results of the last.
- [Nested `EXISTS` and subqueries in `ON`](nested-subqueries-in-scans.md)
- [`export --since` returned the changes of another table](bug-export-of-swapped-table.md)
- [A repeated request crashed a page server after a failed index sweep](bug-repeated-sweep-request.md)
- [An accepted loss started an empty cluster beside the only log](bug-accepted-loss-creates-cluster-id.md)
- [`accept-data-loss` exited with 0 while a table stayed unreadable](bug-accepted-loss-hides-unreadable-table.md)
- [A copy of a cluster took over the original's archive](bug-backup-copy-takes-over-archive.md)
- [A former archiver set the head of a stopped backup back](bug-backup-former-archiver-rewinds-head.md)
- [Nothing expired in a full archive](bug-backup-full-archive-never-expires.md)
- [A backup that archived nothing was `on`](bug-backup-is-on-without-progress.md)
- [A paused loader's checkpoint could replace the layers of its repetition](bug-backup-late-checkpoint.md)
- [A stopped backup got a log object that no head covered](bug-backup-log-object-after-stop.md)
- [A restore mixed two histories after an accepted loss](bug-backup-mixes-histories.md)
- [`backup start` without `--retention` shortened a longer retention](bug-backup-start-resets-retention.md)
- [After a restore of volume snapshots, the backup stayed on the abandoned history](bug-backup-stays-on-abandoned-history.md)
- [`backup verify` skipped the log after a pending image](bug-backup-verify-skips-pending-log.md)
- [Writers without the archive's volume wrote below its mount point](bug-backup-writes-below-mount-point.md)
- [CALL in PL/pgSQL failed for output parameters, and set FOUND](bug-call-in-plpgsql.md)
- [CALL of an aggregate crashed the primary](bug-call-of-aggregate.md)
- [`switchover` and `url` knew only the cluster file](bug-commands-ignore-logged-members.md)
- [`COMMIT` succeeded for a block that a failover had rolled back](bug-commit-of-lost-block.md)
- [Near the limit of open files, a connection was closed without `53300`](bug-connection-closed-near-file-limit.md)
- [After `accept-data-loss`, clients were given nodes that were about to restart](bug-connection-to-restarting-node.md)
- [CREATE TABLE AS in a function did not see variables](bug-create-table-as-ignores-variables.md)
- [A cursor called a function for rows that were never fetched](bug-cursor-calls-function-for-unfetched-rows.md)
- [A dump revoked a default privilege that nobody had revoked](bug-dump-revokes-default-privilege.md)
- [`--force` for one refusal also discarded commits without a preview](bug-force-skips-preview.md)
- [A `SECURITY DEFINER` function ran as the administrator, or as a later owner](bug-function-runs-as-administrator.md)
- [Each statement of a function had its own row budget](bug-function-statements-escape-row-budget.md)
- [The gateway took 150 KiB for each idle connection](bug-gateway-idle-buffers.md)
- [The gateway and the primary disagreed on which requests were answered](bug-gateway-miscounts-requests.md)
- [Triggers treated generated columns differently](bug-generated-column-in-triggers.md)
- [`keep-newer` guessed the position of its extract](bug-guessed-extract-position.md)
- [An INSERT of many generated rows failed instead of becoming a load](bug-insert-of-generated-rows-was-not-offloaded.md)
- [An interrupted `BEGIN` blocked a connection, and an interrupted `DISCARD ALL` leaked a role](bug-interrupted-session-statements.md)
- [A large CREATE TABLE AS stored enum values without their sort key](bug-large-copy-stored-enums-without-sort-key.md)
- [Workers and loaders lacked parts of a large statement's session](bug-large-statement-lacked-parts-of-its-session.md)
- [A large DELETE removed a row that was inserted after it](bug-large-write-changed-reinserted-row.md)
- [A large write checked disabled foreign keys, and unchanged NOT VALID ones](bug-large-write-checked-suspended-foreign-keys.md)
- [A large write was published after its client had learned that it failed](bug-large-write-outlived-its-primary.md)
- [A large write in a transaction block reported rows that its commit left out](bug-large-write-reported-wrong-row-count.md)
- [The violations of a large write had the messages of a file's load](bug-large-write-violations-had-the-messages-of-loads.md)
- [Reverting the load of a REFRESH emptied the view](bug-load-of-a-statement-was-revertible.md)
- [A load took its defaults from a sequence of another database](bug-load-used-sequence-of-another-database.md)
- [A starting log node exited because of an outdated peer or a full disk](bug-log-node-exits-at-start.md)
- [The migration guide dropped constraints, or stopped at triggers](bug-migration-drops-constraints.md)
- [The migration guide gave every role the administrator's functions](bug-migration-exposes-functions.md)
- [Nodes of two incompatible releases ran in one cluster](bug-mixed-releases.md)
- [DDL in a trigger crashed the primary, or corrupted an index](bug-nested-ddl-on-reached-table.md)
- [Nodes never found the log after its members were replaced](bug-nodes-lose-the-log.md)
- [A bucket with Object Lock refused every upload](bug-object-lock-bucket-refuses-uploads.md)
- [ON COMMIT DELETE ROWS left orphans](bug-on-commit-delete-rows-leaves-orphans.md)
- [Commands guessed at empty values, missing units and leading zeros](bug-option-values-are-guessed.md)
- [WHEN OTHERS turned a refusal into a wrong result](bug-others-catches-refusal.md)
- [Overload resolution ignored row types and the order of schemas](bug-overload-ignores-row-type-and-schema.md)
- [Refreshes, cascades and commits used the wrong role](bug-owner-role-of-running-code.md)
- [A parameter kept its argument's modifier and lost its collation](bug-parameter-type-and-collation.md)
- [A partial unique index conflicted with FOR KEY SHARE](bug-partial-unique-index-blocks-key-share.md)
- [A built-in function won although pg_catalog was last in the search path](bug-pg-catalog-last-in-search-path.md)
- [A cached plan missed a new overload](bug-plan-misses-new-overload.md)
- [A regular expression matched the Kelvin sign](bug-regular-expression-matches-kelvin-sign.md)
- [Renaming a label with a quote broke a trigger](bug-renamed-label-with-quote.md)
- [A restore dropped the values of `settings set`](bug-restore-drops-settings.md)
- [`restore --lsn` took a present LSN from an abandoned timeline](bug-restore-takes-abandoned-timeline.md)
- [`restore --time` stopped at a clock that had been ahead](bug-restore-time-after-clock-step.md)
- [A switchover changed and dropped prepared statements](bug-resumption-changes-prepared-statements.md)
- [A client kept the parameter values of a lost transaction](bug-resumption-parameter-status.md)
- [The retry after a failover dropped a permanent table](bug-resumption-without-temporary-table.md)
- [A process with a retired secret kept its access](bug-retired-secret-keeps-access.md)
- [A position of a lost or restored log denoted other commits](bug-reused-positions.md)
- [After a revert, the primary had a row that the table lacked](bug-revert-leaves-phantom-row.md)
- [A revert restored keys that a later load had written while they had no row](bug-revert-restores-absent-keys.md)
- [The revert of a large UPDATE skipped its corrected rows](bug-revert-skips-corrected-rows.md)
- [A function in a table rewrite read the half-copied table](bug-rewrite-function-reads-partial-table.md)
- [A row variable missed an ALTER TABLE](bug-row-variable-misses-alter-table.md)
- [A row that a function had written was silently skipped](bug-row-written-by-function-skipped.md)
- [The second of two reverts left its load's values](bug-second-revert-leaves-values.md)
- [`pg_terminate_backend` and `DROP DATABASE` missed sessions that were being resumed](bug-sessions-missed-during-resumption.md)
- [A function's SET clause undid a plain SET](bug-set-undone-by-set-clause.md)
- [A scan at a time missed earlier commits](bug-snapshot-time-misses-commits.md)
- [Volume snapshots across a move lost a table](bug-snapshots-across-move.md)
- [A STABLE function read a rewritten table as empty](bug-stable-function-reads-rewritten-table.md)
- [A STABLE function saw the writes of its statement](bug-stable-function-sees-own-statement.md)
- [A working standby silently stopped being a candidate](bug-standby-loses-candidacy.md)
- [One statement crashed every scan worker in turn](bug-statement-crashed-every-worker.md)
- [Statement triggers fired once for each parent of a cascade](bug-statement-triggers-fire-repeatedly.md)
- [Views, defaults, checks and trigger conditions skipped privilege checks](bug-stored-definitions-skip-privileges.md)
- [A sum with a parameter crashed the scan worker](bug-sum-of-null-recursed.md)
- [A function without arguments in FROM crashed the scan worker](bug-table-function-without-arguments.md)
- [A table lock in a STABLE function moved its caller's snapshot](bug-table-lock-moves-snapshot.md)
- [A restored table was bound by the ids of another catalog](bug-table-restore-binds-foreign-ids.md)
- [A restored table kept DISABLE TRIGGER ALL](bug-table-restore-keeps-disabled-foreign-keys.md)
- [A restore in place left the table's sequences behind its rows](bug-table-restore-leaves-sequence-behind.md)
- [A restore in place recomputed a column that had become generated](bug-table-restore-recomputes-column.md)
- [A role could use the temporary schema of another session](bug-temporary-schema-of-other-session.md)
- [A burst of statements started a thread for each connection](bug-thread-for-each-connection.md)
- [Two errors for parameters differed from PostgreSQL's](bug-types-of-odd-parameters.md)
- [An INSERT reported a duplicate that its function had deleted](bug-unique-batch-ignores-function.md)
- [An unknown database name denoted the default database](bug-unknown-database-name.md)
- [The upgrade dropped the defaults and privileges of created databases](bug-upgrade-drops-database-rules.md)
- [A volatile function missed the writes of its statement](bug-volatile-function-misses-own-statement.md)
- [Workers and loaders recognized volatile functions by lists of names](bug-volatile-functions-were-known-by-name.md)
- [An archiver without the archive's volume kept its role](bug-archiver-without-volume-stays.md)
- [`accept-data-loss` waited 60 s for log nodes that never restarted](bug-accepted-loss-waits-in-vain.md)
- [`EXECUTE ... USING` passed the routine's collation to its parameters](bug-execute-using-collation.md)
- [A foreign key did not find a parent that its statement had written](bug-foreign-key-misses-parent-of-its-statement.md)
- [A loop over a locking query skipped the rows that its body had updated](bug-locking-loop-skips-updated-rows.md)
- [`WHEN OTHERS` missed errors that PostgreSQL raises too](bug-others-missed-postgres-errors.md)
- [An `anyelement` parameter lost its row type](bug-polymorphic-parameter-row-type.md)
- [Rolled-back writes beside an open cursor used memory without a limit](bug-rolled-back-writes-beside-a-cursor.md)
- [Any trigger disabled the prefetching of a write](bug-trigger-disables-prefetching.md)
- [A volatile function in `SET` or `RETURNING` prevented a restart](bug-volatile-assignment-prevents-restart.md)
- [A serializable transaction missed a row that entered its index range](bug-serializable-misses-rewritten-index-entry.md)
