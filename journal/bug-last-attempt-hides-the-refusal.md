# A load with a future `--since` could report a timeout

**Found.** By a model tester of the tests, in a run that stalled threads at random. The load exited with 75 and "no response within 51 ms", instead of 1 and "in the future".

**Cause.** The log reader repeats a refused request until its deadline, and returned the error of the last attempt. That attempt has only the remaining 20 ms or so, and one slow log node makes it a timeout.
The reader's other errors, such as "only 1 of 3 log nodes are available", could be hidden in the same way.

**Fix.** The timeout of an attempt that the deadline has shortened no longer replaces an earlier error. The refusal is still repeated, because a time a few seconds ahead becomes valid meanwhile.

**Test.** `LogReaderTest.TimeoutOfTheLastAttemptDoesNotHideARefusal`.
