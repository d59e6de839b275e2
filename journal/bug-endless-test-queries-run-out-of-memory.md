# Two "endless" test queries ended after two seconds

**Found.** By a model tester of the tests, in a run that stalled threads at random. A test that crashes two workers got 53200 instead of XX000.

**Cause.** The queries were slow because each row built a string of 1 to 5 MB. A vector keeps 2,048 of them, so a worker reached `memory_bytes` after about 2 s of CPU time, and sooner on a faster machine.
Four tests had to poll the workers, kill them and cancel the query within that time.

**Fix.** Each row now searches one constant string of 5 MB, and has an empty result. The plans have the same stages, and need minutes.
