# A repeated `accept-data-loss --force` omitted its warning

**Found.** By a model tester of the log. The first run was killed after it had rewound a page server. The second exited with 0, and did
not say that a transaction was applied in part.

**Cause.** A forced rewind declares inexact replicas to be at the chosen position, so the second run found nothing to force.

**Fix.** Before such a rewind, the page server stores the position in its file `forced-lsn`. Every later run reports it, because no
run knows whether the operator has seen the output of an earlier one.

**Test.** `test_shards_without_a_common_position_are_kept_only_with_force`.
