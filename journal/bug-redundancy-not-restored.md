# Copies did not fit, and were never placed elsewhere

**Found by.** A model tester of the storage tier.

**Symptom.** A rebuilt server needed three times its former space. A repair waited for a nearly full server beside a
spare one.

**Cause.** Each child of a split copied the whole file that it shares with the others, and no merge counted the surplus.
The controller did not learn of a copy that failed for lack of space.

**Fix.** Copies of one peer file are shared. A run is rewritten once the parts of its files that no local replica uses
exceed `obsolete_version_percent`. A server reports that a copy did not fit until that space is free, and the controller
chooses another if there is one.

**Tests.** `CopiesOfTheChildrenOfASplitShareTheirFiles`, `RowsOfAShardThatHasMovedAreRemovedFromASharedFile`,
`RepairLeavesAFullDestinationOnlyForOneWithSpace`.
