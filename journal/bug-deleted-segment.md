# Files that were deleted under a running page server went unnoticed

**Found by.** A model tester of the storage tier.

**Symptom.** `status` stayed clean after a segment was deleted, so it permitted the loss of the other replica, and then
the table was lost.

**Cause.** The scrubber read through the open descriptor. A peer's copy opened the name, but a missing file was not
reported as damage. Nothing read the checkpoint again.

**Fix.** The scrubber and the verification before an eviction open each file by name, and compare the checkpoint with
the last one written. A file that a peer misses marks the replica as damaged. If no peer is complete, the server
rewrites the segment from its open descriptor.

**Costs and limits.** The files of a load are scrubbed only from its publish on. A server whose `segments` directory is
deleted exits, because its sync fails.

**Tests.** `RestoresEachFileThatIsDeletedWhileItIsOpen`, `DeletedFileThatACopyRequestsIsRestored`.
