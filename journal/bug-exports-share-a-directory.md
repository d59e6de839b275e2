# Exports deleted each other's files, and a paused worker added one

**Found by** model testers of backups and of the manual's caveats.

**How it showed.** Of four exports into one directory, two exited with 0, and the manifest listed a deleted file. After a worker had been paused,
`*.csv` of a complete export had 400,000 rows instead of 200,000.

**Cause.** Nobody owned the directory. Workers wrote final names, and each driver listed, deleted and wrote the manifest unconditionally.

| Option | Verdict |
| --- | --- |
| A lock object from the start | A killed command leaves it, and a retry must work. Taking it over cannot stop a paused driver, since S3 has no condition on another object |
| Only create the manifest conditionally | The loser has already deleted the winner's files, or its own stay visible |
| Multipart uploads that the driver completes | No copy, but four more requests to implement, and abandoned uploads are billed without appearing in a listing |
| **Staged files, and a claim that holds the manifest** | Chosen |

**Fix.** Workers write `_NAME.staged`. When all files exist, the driver creates `_manifest.claim` with `If-None-Match` or `RENAME_NOREPLACE`. That decides
the directory's contents. Any driver that finds a claim without a manifest renames its files, deletes the others and writes the manifest. All such drivers
do the same steps, so a paused one does no harm and needs no fence. A failed export deletes its staged files.

With random outages of the store, one of 28 exports exited with 75 after its claim, so its repetition could only fail. The driver now retries the
completion for two minutes.

A wrong guess: a copy of a missing source gives 404. SeaweedFS answers 400, so a failed move now looks for its destination.

**Cost.** On S3 each file is copied once inside the store, 16 at a time, and a versioned bucket keeps the staged version. The time on AWS is not measured.
A store that ignores conditional writes leaves the time between a `HEAD` and a `PUT` unprotected.

**Tests.** `tests/cluster/test_export_consumers.py` delays one export at each of its four steps while another runs.
