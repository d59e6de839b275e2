# A late upload of the present archiver set its head back

**Found by** a model tester of the operator's tools, with a proxy that answered an upload with 504 and forwarded it up to 6 s later.

**Symptom.** While the backup ran, its timeline ended twice in 120 s with "its head ends at LSN 12228491, but LSN 13418284 was archived".
Positions that had been restorable were gone, and all tables were copied again. After `backup stop`, nothing noticed: a restore exited
with 0 and lacked the last commits.

**Cause.** Epochs [fence a former archiver](bug-backup-former-archiver-rewinds-head.md), but one archiver overwrote one object every
2 s without a condition. A request that the client has given up can still reach the store after its retry and after later heads.

**Fix.** `ObjectStore::update_object()` uploads with `If-Match` on the present entity tag, or with `If-None-Match` for the first head.
Each head has its write time, so an earlier tag does not return, and the late request gets 412. A store that refuses a condition
which is still true gets a plain upload, since the backup would otherwise stop there. Such a store, and one that ignores the condition,
keeps the bug.

**Rejected**, without a trial:

- A new name for each head. Readers list the heads and then read one, so a slow reader would keep missing a name that lives for 2 s.
- A new epoch after each failed attempt. The client's retries hide those, and each claim waits up to 6 s for another writer.
- To rewrite an older head that the archiver finds. That cannot be told from a store that was set back, and does not help after a stop.

**Cost.** One more `GET` request for each head, so one every 2 s. A directory is written as before.

**Test.** `test_late_uploads_of_a_head_do_not_set_a_backup_back` and the two `test_update_*` in `tests/cluster/test_object_store.py`.
