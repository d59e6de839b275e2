# Removing a page server failed DDL, or was refused after its drain

**Found by.** The membership simulation, in 3 of 2,400 seeds, and one run of the tests under sanitizers.

**Symptom.** A transaction with DDL failed with `40001`, also at `READ COMMITTED`. `node remove` was refused after a
finished drain, because the server held objects of an open load.

**Cause.** A statement chose the servers of its new maps, and one of them was removed before the commit. A loader can
upload to a server after its last replica has left.

**Fix.** A session chooses again whenever its catalog shows such a removal, and last at its commit. Staged objects no
longer delay a drain or a removal: a load is sealed only on replicas, and builds a lost object again.

**Second fix.** A removal that was logged while the commit record was being built still gave `40001`. From a choice of servers
to its append, the primary now refuses removals of page servers, and `node remove` repeats its request. If the commit has
placed a shard on the server, the command then asks for a drain.

**Tests.** `test_a_removal_waits_for_ddl_whose_commit_is_being_written`,
`test_ddl_commits_after_the_removal_of_a_page_server_that_it_had_chosen`,
`test_a_page_server_without_replicas_is_removed_although_it_has_objects_of_an_open_load`.
