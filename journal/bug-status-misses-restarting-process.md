# `status` showed no process for a node that restarted in place

**Found.** By CI on 6d92323e: the rolling upgrade test saw the old primary's process id after a switchover, and none a moment later.

**Cause.** `status` knew a process only by its lock on the data directory. A deposed primary restarts with `execv()`, which closes that lock,
and takes it again some milliseconds later. A script that waited for a killed node to exit could also go on too early.

**Fix.** `status` also finds a process by its arguments, as `cluster down` already did. It reads `/proc` only if some node has no lock.

**Test.** `test_status_shows_the_process_of_a_node_without_its_lock` removes the lock file, because the moment itself cannot be held.
