# Replaced large rows were never reclaimed

**Found by.** A model tester of the storage tier.

**Symptom.** A replica kept 211 MB for 10 MB of rows, with no merge pending.

**Cause.** The merge policy counted rows, as if all had one size.

**Fix.** Each segment stores up to 128 keys, sampled by bytes, and the size of the versions that it supersedes itself.
The policy tests the sample against the key filters of newer runs.

**Costs and limits.** The sample replaces the row count only where it gives over 1.5 times as much, so that its noise
starts no merge.

**Tests.** `FewLargeRowsThatAreReplacedAreReclaimed`.
