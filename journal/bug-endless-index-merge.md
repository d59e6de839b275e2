# An index run was merged endlessly under a long snapshot

**Found by.** A model tester of the storage tier.

**Symptom.** An idle cluster wrote 940 MB in 15 s, and `pending_compactions` never reached 0.

**Cause.** The policy left a load after the snapshot out of its view, and so expected a run's tombstones to go. The
merge saw the load and kept them.

**Fix.** The policy limits its tombstone horizon by the loads that it leaves out. The cluster simulation and the history
checker now end by requiring that the page servers stop writing and have all copies.

**Costs and limits.** One booking night had still been compacting after 190 s. It left no trace, so whether this was its
cause is unknown.

**Tests.** `TombstonesOverALoadAfterTheSnapshotAreNotMergedRepeatedly`.
