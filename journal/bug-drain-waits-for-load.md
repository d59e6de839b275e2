# A drain waited for a sealed load without saying so

**Found by.** A model tester.

**Symptom.** While a lock blocked a load's publish, `sidedb node drain` printed a number of shards and then nothing.

**Cause.** A drain pauses for a load's tables from its seal to its publish, as release 0.2.0 documents. Each move would invalidate the
seal, so a large load could not publish until the drain had ended.

**Fix.** The command names the load, so the operator can end the blocking transaction or abort the load. The pause stays. It does not
delay the replacement of a dead server's replicas.

**Test.** `test_a_drain_names_the_sealed_load_that_it_waits_for`.
