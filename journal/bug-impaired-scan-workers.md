# Scan workers that still answered probes failed or blocked distributed queries

**Found by** a model tester of the speed code under faults, with a network namespace for each host.

| Fault | Before | After |
| --- | --- | --- |
| One of four workers has a read-only disk | Each query that spills fails with `58030` | It succeeds |
| One of three hosts, with three workers each, reaches no page server | Each query fails with `SD002` after 30 s | It succeeds in 7 s |
| The disk of such a host is frozen | A query that spills waits for as long as the disk | It succeeds in 21 s |

**Causes.** The coordinator took only `53100` for the error of a worker. Backups began when three quarters of a stage had finished, which a stalled host with a third of the
workers prevents. A backup could also go to another stalled worker, and then got no backup itself.

**Fix.**

- `58030` counts as the worker's error. Page servers report their own disk errors with another code.
- So does a failed read, if the coordinator reaches all page servers. Without that probe, a query of a shard that is really down would wait 30 s on one worker after another.
- A fragment that takes three times as long as the slowest finished one, plus 5 s, gets a backup however many are left. Only idle workers that have finished a fragment get these.
- A backup whose original is gone becomes an original.

The first version lacked the last rule, and its test hung in a third of the runs. A backup of some of a fragment's keys had won, which abandoned the original, and the other keys
belonged only to a backup on a stalled worker.

**Cost.** If a filter leaves some fragments almost no work, their idle workers can repeat the others' after 5 s. Busy workers refuse backups. It was not measured in a night.

**Still open.** A stage has no measure of "late" before its first fragment finishes. If all its fragments are on stalled workers, as a single one can be, the query waits. So it does
if the root spills on a stalled coordinator.

**Test.** `tests/faults/test_impaired_workers.py`.
