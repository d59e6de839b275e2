# The conditional upload of a backup's head mishandled two retries

**Found by** a model tester of the [fix for late uploads](bug-backup-late-upload-rewinds-head.md), with an S3 mock.

**Symptoms.**

1. After `409 OperationAborted`, the next upload had no condition. The mock applied that one late, and the timeline ended: positions
   after `backup start` could not be restored. Stores send this error while another upload of the object is in progress, so it comes
   together with late uploads.
2. The mock gave each upload a new entity tag, as S3 does with KMS encryption, and lost the response of every second upload. The
   archiver then uploaded heads 22,000 times in a minute without a pause, and reported no error.

**Causes.** The client retried only `409 ConditionalRequestConflict`, and `update_object()` took any other error for a store without
conditions. After a lost response, the client's retry got 412 for its own upload, and `update_object()` uploaded the same contents again.

**Fix.** `OperationAborted` is retried with its condition. `update_object()` reads the object instead of its metadata, and returns if it
already has the contents.

**Cost.** A `GET` of the head replaces a `HEAD`, once every 2 s.

**Left as it is.** A store that answers every conditional upload with 500 cannot be told from one that is down, so its backup fails
with that status. No such store is known; 400, 403, 412 and 501 lead to a plain upload.

**Test.** `test_update_keeps_its_condition_after_a_conflict` and `test_update_is_not_uploaded_again_once_it_is_applied` in
`tests/cluster/test_object_store.py`.
