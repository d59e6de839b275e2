# A copy of a cluster took over the original's archive

**Found by** a model tester of backups.

**Symptom.** A copy of the directories ran for 10 s. From then on the default restore returned its rows, while the original was `on`.

**Cause.** The copy took the diverged log for an accepted loss and began a newer timeline. The original never looked at other timelines.

**Fix.** An archiver that finds heads still being written gives up for good. One that finds a head of another history, or a later timeline,
begins a newer timeline once that writer has stopped. See [the design](backup-fencing.md) for what remains.

**Cost.** A new archiver writes only 6 s after the last head, also after a restart, and after a stop and a start with the same URL.

**Tests.** `test_copy_of_a_running_cluster_writes_nothing` and `test_earlier_directories_begin_a_timeline_beside_the_abandoned_one` in
`tests/faults/test_archive_faults.py`.
