# The files of a load outlived the accepted loss of its record

**Found.** By a model tester of the fault promises. `staged_bytes` stayed above zero without an open load.

**Cause.** A page server removes a load's files once it has applied the LSN that is the load's id. The log had been cut before that LSN.

**Fix.** After its start, a page server removes the staged files of loads whose id is beyond the log's end. An accepted loss restarts every
server that had applied such a record.

**Test.** `test_the_files_of_a_lost_load_are_removed`.
