# Tests of accepted losses had margins of 0.5 and 2 s

**Found.** By a model tester of the tests: one failed in a run that stalled threads at random, and the others were found by reading.

**Cause.** A page server stops its horizon 3 s after it has lost the log, and the horizon trails by 5 s. So the test of that rule had 2 s from its `UPDATE` to the kill of the log nodes, with four `sidedb status` commands in between.
Other tests slept 1.5 s for a checkpoint that starts within 1 s.

**Fix.** The first test skips a run that has missed its margin, and has a second case with a history of 12 s. A first version had only that case, which a model reviewer found weaker.
The shared helper also waits until the checkpoints contain its comment, and the one remaining sleep is 5 s. The product is unchanged.
