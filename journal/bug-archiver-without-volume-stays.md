# An archiver without the archive's volume kept its role

Found by a model tester of the [backup's fencing](backup-fencing.md), on b95c427c. That fix had caused it.

**How it showed.** The controller lacked the volume, and the only loader archived. During an outage of 25 s the controller took over. The loader never took the role back, so the backup stayed `failing`.

**Cause.** A node that had stalled itself replaced no other stalled archiver until some node had written a head. That was meant to keep the candidates from taking turns during an outage.

**Fix.** It now waits 20 s, and twice as long after each further stall. The catalog remembers only a bounded number of claims, so the delay has no upper limit.

**Cost.** After an outage, the takeover can take about as long as the outage did, if the last archiver lacks the volume.

**Test.** `test_archiver_without_the_volume_is_replaced_after_an_outage` in `tests/faults/test_archive_defects.py`.
