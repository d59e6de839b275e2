# One late answer of a loader stopped a build for 25 s

**Found by.** A model developer of the benchmark, in a night of 600 million rows on 6d92323e. A wider window of fetches provoked it in two of four loads.

**Symptom.** The build stood at 76% and uploaded nothing, while a host that had lost 61% of its CPU to other guests mapped 2 million rows again.

**Cause.** Any timeout discarded all map output of a loader: that of the driver's health check, of a build task's health check, or of a connection attempt, which has
2 s and so survives only one lost packet. Nearly every partition needs that output, and only the slow host could read its input. The run did not record which timeout it was.

**Fix.** A build task asks a source twice. The driver gives up a source that tasks cannot reach only if a task that started afterwards fails too. A loader whose health
check timed out loses its running tasks, but has its output again once it answers. A refused or reset connection, and a missing or corrupt block, count at once as before.

**Cost.** Tasks that fetch from a paused loader now end after 8 s instead of 4.

**Tests.** `KeepsMapOutputsThatWereUnreachableOnce`, `GivesUpMapOutputsThatStayUnreachable`, `MapOutputsOutliveAPauseButNoRestart` and `SourceSurvivesOneTimeout`.
