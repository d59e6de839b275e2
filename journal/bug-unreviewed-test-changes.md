# Test changes and fixes without a second review

[The fault campaigns](fault-campaigns.md) changed tests after they had failed, and made two fixes that nobody else read.
A model that wrote none of them reviewed them, and ran its experiments on real processes of 439e76b.

## Test changes

| Change | Verdict | Action |
| --- | --- | --- |
| 15e8660: two assertions on distributed scans need to hold only once | **Weaker** | Replaced by 76b9331 |
| 76b9331, the slow worker | As strict: it repeats only if the test's own pauses were late | None |
| 76b9331, all workers take part | **Weaker**: the product's own count of abandoned fragments excused a run, so needless backups passed | A run is excused only if it also took the 400 ms that a backup needs. Each repeat checks the answer |
| 8f3e256: a disk fills once its server has a replica | As strict, by reading: the precondition is asserted, and the limits are unchanged | None |
| 362f020: early replies and exchanges in the history checker | No rule is weaker. But the row count of an early reply was discarded, and neither seed of CI draws the default `large_merge_bytes` or the small chunk cache | The count must equal that of the following read. CI also runs seed 6, which draws both, in 72-88 s |
| 5021dc2: exclusions of the comparison with PostgreSQL | **Weaker**: an exclusion accepted any difference. Of the 134 entries, 129 applied in a run on the files of 17.10; none hid a wrong answer about a user's rows. Two "unspecified" ones were a column type and a missing error | "Unspecified" covers only rows. Those two are documented differences |
| `test_scan_resumes_after_a_page_server_fails` does not run under `force_distribution` | The test is unchanged, and its precondition cannot hold there. But no directed test failed a page server under a fragment | `test_fragment_resumes_after_a_page_server_fails` does, and passes |

The excluded view definitions are still not checked for equivalence by that comparison.

Three planted bugs had to be rebased, and the cluster simulation finds each in its first seed on f557121. That of the damaged tail at
first did not compile. Then all seeds passed with it, because a restarted log node now needs a proof that it is current; so the patch removes
that check too. The other six were not run again, and none with the history checker.

## 07a6391: the flush mark after a write that extends its file

No hole was found. A preloaded library kept the mark as of its last sync, which it delayed by 60 ms. Restoring that copy after
a kill stood for a power loss. The extending write was then truncated, zeroed or deleted, and in all four runs the node
refused to form a majority with a lagging peer. A truncated ordinary write was noticed too. A zeroed ordinary write was
not: that is the known gap of 100 ms in [log recovery](log-recovery.md).

## 4bff217: an early reply after an assigned primary key

The fix holds. Of 34 sequences of statements beside a stalled log, two others showed a commit that was not durable, and in
both a restart then lost it.

| Statements | Cause | Fix |
| --- | --- | --- |
| An `UPDATE` calls `set_config` in a subquery's materialized `WITH` query, then `SHOW` | The subquery's volatility omitted its `WITH` queries | The binder now propagates it, which a fix for correlated volatile queries had just added |
| An `UPDATE` of a child row, then `SET CONSTRAINTS ALL IMMEDIATE` | The check read the session's own write without beginning a statement | It now begins one |

`tests/faults/test_early_replies.py` has both. It also has, as an expected failure, the documented case that an `UPDATE`
shows the absence of an error.

## Contradictions between documents

| Subject | What the system does |
| --- | --- |
| Floating-point output; `GRANT ... WITH INHERIT` and `WITH SET` | PostgreSQL's text, and `0A000`: both documented exceptions were stale. `WITH ADMIN TRUE` and `REVOKE SET OPTION FOR` gave syntax errors |
| A load beside dead page servers | It waited 90 s for one of two replicas and published. With both down it exits with 75 |
| The conflict policy of `COPY` in modes other than `upsert` | `fail` acts as `replace`, and only the mode's privileges are needed |
| A scan worker's memory budget | **Broken**: 2,052 and 2,272 MiB with a `memory_bytes` of 512 MiB, because sessions, buffers and row values each get that much. `test_scan_memory_budget.py` is an expected failure |
| A client may pause its reading for any time | **Broken** when session memory is full: the largest session is disconnected |
| A vanished client's locks are released within 30 s | **Broken** before Linux 6.15 if the client had stopped reading. By reading; no such kernel was available |

## Simulations that changed with the proof of a restarted log node

Since [a rolled-back directory lost commits](bug-rolled-back-log-directory.md), a log node that restarts without both peers needs a primary and
standbys that have kept running. A model that wrote none of the resulting test changes compared them with release 0.2.0.

| Change | Verdict | Action |
| --- | --- | --- |
| `RemainingLogNodesRestartAfterPowerLosses` spares the candidates | Required for the automatic restart. But **weaker** than necessary: no directed test showed that two log nodes keep every commit across a power loss of all machines, where no primary can resend any | `RemainingLogNodesKeepEveryCommitAcrossPowerLossesOfAllMachines` has the original faults. It asserts that the log waits, accepts the loss, and requires every commit |
| `IntactMajorityRestartsAtOnce` and `TwoOfThreeRestartAfterAPowerLoss` stop only the log nodes | The same | `IntactMajorityKeepsEveryCommitIfAnOperatorRestartsItWithoutAPrimaryThatKeptRunning`, for kills and power losses of 3 and 5 nodes |
| `DamagedLastWriteThatThePresentPeerHasNeedsNoOtherPeer` and `RestoredCopyOfADirectoryWaitsForThePeers` spare the candidates | Required, and only in their set-up. The faults under test and the assertions are unchanged | None |
| `NoDiskIsTrustedIfDisksCanRollBack` spares the candidates | Stricter: the log would otherwise wait without that setting too | None |
| The cluster simulation's operator also accepts a loss if a candidate has started since the last commit | Required. It acts only beside a lost log node and after 45 s without progress, and the checker still requires every acknowledged commit. But it also still helped with an uncertain last write that running candidates must now settle | It acts only if a candidate has started since the last commit |
| The random log simulation restores snapshots under default settings | Stricter | None |

A second model reviewer agreed that the restored tests are as strict about lost commits, but not about availability: release 0.2.0 restarted
from two of three log nodes without an operator. That is the recorded cost of the fix, because those two directories equal the ones of a cluster in
which one was rolled back.

## Test changes from b58e327 to 338de2e

A model that wrote none of them reviewed them.

| Change | Verdict | Action |
| --- | --- | --- |
| 60434df: which statements count as writes in the comparison with PostgreSQL | Stricter. In the files of 17.10, 89 texts no longer count, so more scans are compared. The 8 that newly count do write | None |
| 82af043: the exclusion `window.sql 2eb4b5ae61` | Justified. It takes `last_value` over three peers with the values 0, 0 and 2. PostgreSQL returns 0, both endpoints return 2, and all other values are equal | None |
| 6d53c40: `has_pending_publish` counts only "took" | Stricter. The error of a blocked attempt had counted as a second end, so a wait for the end of a later attempt passed at once | None |
| 2134bfb: a replica is paused only once the publish is pending | As strict, by reading: the replica still misses the publish, and the assertions are unchanged. An earlier pause makes the load wait, as documented | None |
| b957c0d: uploads that are lost beside a paused replica give exit code 75 | As strict. The old test waited for a progress line, which appeared in 4 of 6 runs of the new one, and checked no outcome. The new one checks the documented exit code, the error and the rows | None |
| b957c0d: `DiskWithoutRoomForAShardRefusesOnlyLoadsThatRewriteMuchOfIt` | As strict, by reading. A load that cannot be rewritten must still be refused. The 14 small ones exceed the limit of 12 deferred runs, so they pass only if they are rewritten | None |
| a8cc65f: the catalog fuzzer pads each record by 16 more bytes | Required by the new fields, but **weaker**: no record ended inside them | `TruncatedLogRecordTest` parses every such size with a valid checksum |
| b17c194: `CommitIsVisibleBeforeTheLogReceivesIt` begins a statement | Stricter, by reading: it now checks the snapshot that a statement gets, against the same position | None |

## Row rechecks and refetches, from a3b7a83 to 405b6710

A model that wrote none of them compared them with their versions at a3b7a83 and 128e35d8.

| Change | Verdict | Action |
| --- | --- | --- |
| ce2c1a81: the `LATERAL` cases of `test_concurrent_sessions.py` expect PostgreSQL's rows after the change, not those of its recheck | As strict: each case still has one exact result, which is the documented one of a restart | None |
| ce2c1a81: `test_row_rechecks.py` replaces ten tests of the imitated recheck | As strict for the listed shapes, which compare all rows where most old tests counted them. A generated statement may equal either of PostgreSQL's two results, but those tests are additional | None |
| cebdabaa: the cases with a session lock and with a cursor expect rows instead of `40001` | Stricter: they check the rows, both locks, and a row that no longer matches. The remaining `40001` is required for exactly the volatile, recursive and locking shapes | None |
| fc2a9143: `test_refetch_*` replace two expected failures and the refetches after a `SET` in `cursor_evaluation.sql` | Required by the documented refusal, but **weaker**: sorted and grouped cursors, a backward fetch after a change, and the settings with which `COMMIT` computes a held cursor's remaining rows were no longer tested | All four are tested again on both endpoints, and pass |
