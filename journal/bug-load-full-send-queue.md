# A load through one large loader stalled and exited with 75

**Found by.** A model developer of the scans, in plain use. Release 0.2.0 stalls too.

**Symptom.** With one loader of 16 threads, a CSV of 176 MB stalled for 60 s and failed with "loader-1 has failed".

**Cause.** The driver sends a split for each of the loader's 25 task slots, which exceeds the connection's send queue of 64 MiB. The refused call counted as a
failure of the loader. The driver closed the connection, and repeated all tasks with the same result.

**Fix.** A call waits while the queue is full. Uploads to page servers have at most 768 KiB in flight per task, and a refusal there fails only that upload.

**Test.** `TaskRunnerTest.RequestsWaitWhileTheSendQueueIsFull`. A first test on a real cluster was dropped: on a busy machine the old code was slow, but passed.
