# One scan worker with a full disk failed large statements at random

**Found by** a run that filled the disk of each role in turn, beside a backup, exports, large `UPDATE`s and short transactions.

**Symptom.** With one of two scan workers full, 5 of 7 large `UPDATE`s failed with `53100`.

**Cause.** The primary chose a worker at random, and tried the next only after a failure of the node. [Fragments](bug-full-scan-worker-fails-queries.md) already moved.

**Fix.** The errors of spill files have a reason, which tells them from a full page server. After one, or after an I/O error, which a model tester of faults had seen, the primary tries another worker. It now draws each
worker at random, since neighbors in the cluster file often share a disk.

**Cost.** A statement that fits on no worker, or on no loader, runs three times before it fails.

**The rest of that run.** No short transaction failed, no node exited, and each kind of work resumed by itself once there was room. A full page server or
export directory failed only the large writes or the exports, with a retryable error. The restore afterwards equalled the source.

**Tests.** `test_large_update_succeeds_beside_a_full_scan_worker`, and `test_large_update_succeeds_with_one_working_disk` for I/O errors.
