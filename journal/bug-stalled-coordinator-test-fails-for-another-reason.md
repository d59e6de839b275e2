# The expected failure for a stalled coordinator depended on the machine's load

**Found.** By a run of CI on e551faa9, once the machine had become quiet.

**Symptom.** `test_fragment_leaves_a_stalled_coordinator` expected a statement timeout of 5 s, and had one in every run on an overloaded machine. On a quiet one it got `53200` in 20 of 20 runs, with 100,000 rows and with 70,000.

**Cause.** Not traced. On the busy machine the query may simply have been slow, so the test did not show that it waited for the disk.

**State.** The test is removed, since an expected failure for an unknown reason checks nothing. The known issue names both outcomes, and has no test.

**Lesson.** Repeat a new test on a quiet machine too, above all one that expects a timeout.
