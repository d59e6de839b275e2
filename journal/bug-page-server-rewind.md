# `log accept-data-loss` damaged page servers that it rewound

**Found by.** A model tester of the core.

**Symptom.** An index lacked the entries of rows whose deletion the log had lost. And after a refused command, the
return of the longer log made both replicas of an untouched table incomplete for good.

**Cause.** A server looked only for stored versions after the log's end, but a merge of an index had dropped the
tombstones with their entries. The command rewound servers before another refused, and their lowered position was below
the start of the longer log.

**Fix.** A replica records up to where its merges have applied changes, and refuses a rewind below that. It also keeps
its position from before a rewind, which counts while the term is the same. The command checks all servers before it
rewinds any. Since [the rewind of flushed commits](bug-flushed-commits-after-accepted-loss.md), the log changes first, so
the longer log cannot return.

**Tests.** `RewindIsRefusedAfterAMergeHasAppliedALostDeletion`,
`test_lost_writes_loads_splits_ddl_and_elections_are_undone`.
