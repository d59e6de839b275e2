# Loads waited far too long for a paused or full page server

Found by a model tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A paused server delayed a load by 10 s for each segment | The new replica asked that holder first for every file | It fetches only from servers that answer a status request within 4 s, and skips one that has timed out |
| With files lost beside a paused server, the load never exited, and that server was not replaced | The driver's timeout expired before that of the fetch, so it never learned of the loss | The same |
| A load waited without end for a server whose full disk had stopped its log | The wait for the begin record preceded every check of the space | After that wait fails, a disk below `reserved_disk_bytes` ends the load with 75 |

The new timing showed that a read of dead replicas could report a timeout: a probe that was refused lost its error. It keeps it now.

**Cost.** Beside a paused server, a confirmation that must fetch files takes 4 s longer.

**Tests.** `test_a_paused_holder_does_not_delay_the_copy_of_each_upload`, `FullDiskThatBlocksTheLogRefusesALoad`, and
`test_uploads_that_are_lost_beside_a_paused_replica_while_the_publish_waits_abort_it`. The last one had accepted the wait, and now requires the documented exit code.
