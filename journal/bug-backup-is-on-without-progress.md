# A backup that archived nothing was `on`

**Found by** a model tester of backups, in two forms: a blocked file system, and an archiver that restarted when it was no longer a candidate.

**Symptom.** Nothing was archived, no node took over, and `status --check` exited with 0.

**Cause.** `failing` needed an error, and the candidates took any answer of the archiver's process for proof that it worked.

**Fix.** The archiver's node reports its epoch, the age of its last head and the age of the restorable position. Candidates replace an
archiver without the present epoch, or without a head for 20 s. A position older than 60 s is `failing`, and the alert `SideDBBackupLagging`
follows it. See [the design](backup-fencing.md).

**Cost.** The backup is also `failing` while the copy of a large load takes more than a minute. The limit is a constant.

**Tests.** `test_blocked_store_fails_the_backup_and_moves_the_archiver` and `test_archiver_that_is_no_longer_a_candidate_is_replaced` in
`tests/faults/test_archive_faults.py`.
