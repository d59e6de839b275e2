# A revert brought back the rows of a load that had been reverted

**Found by** a model tester of the documented exceptions.

**How it showed.** Loads A and B had a common key, and were reverted in that order. Both commands exited with 0, and the key had A's value.

**Cause.** The revert of A kept the key, because B had written it. The revert of B restored the version that B had replaced, which was A's.

| Option | Verdict |
| --- | --- |
| Refuse the second revert | [The other order](bug-second-revert-leaves-values.md) is refused already, so neither load could be undone |
| Let the loader merge one stream of earlier rows for each reverted load | Misses a key that both loads left deleted, and needs a merge of paged streams |
| **Let the page server step back through the versions of a key** | Chosen. It has their stamps, and A's hold keeps the version before A |

**Fix.** The driver lists the earlier loads that are reverted. While a key's earlier version is one of theirs, the page server reads the version before that load.
If that load's hold has ended, the revert is refused. The publish of a revert now aborts other open reverts of its tables, whose lists it outdates.

Three wrong guesses, each shown by a test:

- Every version of a reverted load is undone. But its revert leaves a tombstone that replaced a tombstone, and the walk then ran into released holds. A version is undone
  only if it was replaced before its load's revert.
- Every earlier revert can be stepped over too. That needs holds for no reason; only a revert that preceded the revert of an older load can have that load's rows.
- Only B's own keys matter. A key that A deleted and a `replace-table` B lacks has no version of B, and must return as well.

**Cost.** One more read of a key for each step. A field in `ExportRows`.

**Tests.** `tests/cluster/test_revert_order.py` reverts chains of all four modes, and compares with the first rows. The model of `tests/faults/test_revert_faults.py` had
required A's value. It now follows each key's versions, and predicts the new refusal from the list of holds.
