# A transaction on the primary failed with `72000`

**Found.** By a model tester's history checker, under faults. The documents named that error only for scans.

**Cause.** It repeats if the primary is paused for over `read_lease_ms`: the page servers then collect the versions of its open snapshots.
An equal pause of the page servers or of the log nodes does not cause it. The simulation has always permitted this error, and no other row is returned.

**Decision.** The limit stays, and is documented. A lease that lasted for the primary's whole term would make a page server that is cut off
from the primary, but follows the log, keep every version until its disk is full.

**Test.** `test_a_snapshot_of_a_paused_primary_fails_instead_of_returning_later_rows`. Its variant that permits no error is expected to fail, as it does with release 0.2.0.
It passed now and then, because it waited only for the horizon, and the versions go with the next merge. It now waits for that too, and the failure is strict.
