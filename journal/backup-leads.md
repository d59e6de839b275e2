# Suspected faults of backups that did not lose data

Model testers had seen these once, or read them in the code. Each was tried on real processes, with a SeaweedFS server behind the tests' faulty proxy.

| Lead | What was tried | Result |
| --- | --- | --- |
| Three restores failed during outages of S3 | A restore makes 31 requests. Status 503 began at each of them in turn, for 1, 5 or 12 s | 9 runs exited with 75, all in an outage of 5 s or more that began in the first 14 requests. Those read the position, and have only the store's own retries of about 3 s. The target was empty, and a second run restored it. The other 22 waited, and were right |
| An outage damages the archive | 28 loads and deletes in 70 s. A tenth of the requests, and all in outages of 1 to 8 s, got 503 or lost their response | One timeline, which `verify` accepted. All 28 positions restored to the source's rows |
| Two clusters claim one archive | `backup start` of two clusters at once, into 6 directories | Exactly one succeeded each time. The identity is a conditional write. Not tried on S3, where a store that ignores the condition leaves a race |

The first explains the three failures only if they exited with 75; their output was not kept.

The other leads were real: [dropped settings](bug-restore-drops-settings.md), [a recomputed column](bug-table-restore-recomputes-column.md),
[disabled foreign keys](bug-table-restore-keeps-disabled-foreign-keys.md), [a late checkpoint](bug-backup-late-checkpoint.md) and
[an unpopulated view](bug-export-of-unpopulated-view.md).

[Steps of the clock](bug-restore-time-after-clock-step.md) that 405b6710 archived stay unnoticed. Finding them means reading all of that release's log after the restored time, for
every `restore --time`: about 1.5 TB for each day at 30,000 transactions of 600 bytes a second.
