# A load is published if all replicas lose its files after their last confirmation

**Found by.** A model developer, as a limit of the confirmations before a publish.

**Cause.** The driver has the replicas confirm their files every second while a publish waits. The primary can append the record between two confirmations,
or while the driver is paused.

**Still open.** Files can vanish after any check, however late, so no fix is complete. The same loss just after the publish has the same effect, and the loss of
all replicas is outside the guarantees. A killed driver [no longer extends the window](bug-publish-outlives-driver.md).

**Test.** `test_a_load_is_not_published_if_all_replicas_lose_its_files_after_the_last_confirmation` was expected to fail until
[the primary took the last confirmation](bug-publish-without-files.md).
