# A backup stayed `on` after its volume had lost a load's rows

**Found by** a model tester of backups.

**How it showed.** The archive's volume was set back to a state from while a load was being copied. Nothing had committed during the copy. The backup stayed `on`,
and no later position could be restored.

**Cause.** Only the end of the archived log revealed an earlier state, and it had not moved.

**Fix.** A head lists the images that it waits for. An archiver that takes over checks that those which the catalog calls finished have their layers. A running
archiver compares the stored head with the last one that it wrote, which also covers an image that is half written. A copy can have the last head and still lack a layer, as one run of the test showed, so it
also checks the layers after an outage. Each finding begins a new timeline. Replaying the
log to find the images was rejected: it reads up to 128 MiB, and cannot start while the base is pending.

**Cost.** A field in the head. Any setback under a running archiver now costs a new base, even one that lost nothing.

**Limit.** A volume that is exchanged without an outage that the archiver sees, for a copy from the last 2 s or just before a head is written, goes unnoticed until `backup verify` or a checkpoint reads the missing object.

**Test.** `test_volume_that_is_set_back_to_before_an_image_gets_a_new_timeline`, with a stopped and with a running cluster.
