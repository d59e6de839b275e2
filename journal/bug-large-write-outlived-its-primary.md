# A large write was published after its client had learned that it failed

A model tester of large writes found two forms. After `08007` the client found no rows on the new primary and repeated its `INSERT`, and
the first one was published later. And a primary that was cut off from the log answered a cancel with `57014`, after which all rows appeared.
Two leads had the same cause: such a primary could say "Nothing was written", and the load of a paused primary stayed open.

Cause: a statement's load was an ordinary load. Once the worker had `PublishQueryLoad`, its driver sealed again and published through any
later primary. The primary appended `AbortLoad`, but its reply did not wait for that record.

Fix: `BeginLoad::statement` has the term of the statement. `Catalog::apply()` refuses the begin in another term, and `StartTerm` aborts the
load. So the outcome is decided in one term, as that of any commit. Either outcome is reported only once it is durable. Records without the
field replay as before, so no version gates the rule.

Only waiting for the abort would not have covered the paused primary, which appends nothing. Letting the worker watch its primary would have
left a race between that check and the publish.

Cost: an appended field of `BeginLoad`. A failover, also a planned one, loses a large `INSERT` that was committing, as it already lost a large
`UPDATE`. A failed large write waits for one more log round trip.

Test: `tests/faults/test_large_write_failovers.py`, and `TheLoadOfAStatementExistsOnlyInItsTerm` in `catalog_test.cc`.
