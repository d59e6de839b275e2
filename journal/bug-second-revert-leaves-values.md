# The second of two reverts left its load's values

**Found by** a model tester of the documented exceptions.

**Effect.** Two loads had a common key, and were reverted, the later one first. Both commands exited with 0, and the key had the first load's value.

**Cause.** The first revert's rows have the precedence of the later load, so the key counts as written since.

| Option | Verdict |
| --- | --- |
| Restore the key, with the later load's precedence | A load has one precedence. A corrected extract with the first `--since` would then silently lose on all restored keys |
| A second load for the common keys | Not atomic, and constraints may hold for neither half |
| **Refuse** | Chosen. It is not a full fix |

**Fix.** If a later load of the table is a revert or was reverted, the driver compares three versions of each key. It refuses if the current one is of such
a load, has the reverted load's value, and differs from the earlier one.

**Cost.** Such a load cannot be reverted at all until those keys are written again. The comparison reads the load's keys three more times, only after a
later revert.

The other order was [another bug](bug-revert-restores-reverted-rows.md), whose fix also gives a way past this refusal.

**Tests.** `test_revert_is_refused_while_a_later_revert_has_restored_its_values` in `tests/cluster/test_revert_order.py`.
`tests/faults/test_revert_faults.py` required every revert to succeed, with these values left. Its model now predicts the refusal, and
checks both that each refusal had such a key and that no published revert had one.
