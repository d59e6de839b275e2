# A node whose disk hung was shown as `up`

**Found.** By a model tester. A clean `sidedb status` permits the loss of a second node, although this one stored nothing.

**Cause.** A node answers `status` without its disk, and a hung disk returns no error.

**Fix.** Each thread notes when its current read, write, sync or open began. A log node or page server on which one has taken
10 s is `recovering`, and `blocked` gives the reason.

**Limits.** A page server that has no reason to use its disk notices at its scrubber's next pass. Asynchronous reads are not timed.

**Test.** `tests/faults/test_stalled_disks.py`.
