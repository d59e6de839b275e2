# Volume snapshots across a move lost a table

Found by a model tester of the core, on 9f900957.

**How it showed.** It copied the directories of two empty page servers, drained the other two, and then copied those and the log nodes, all within 4 s. After the restore no server had the table, whose rows had
been committed 20 s earlier. `accept-data-loss --force` could not return to any position.

**Cause.** [The earlier fix](bug-snapshots-across-load.md) kept a moved replica only if the server applied the move during a replay. That covers a snapshot of the old holder from before the move. In this order
the old holder had already deleted its files, and the new one did not have them yet.

**Fix.** Every replica that moves away is retired, and kept until the history horizon passes the move. A running server also drops it after 15 s, because the horizon can stay behind for hours, and moves exist to
free space. That deadline is not stored, so a restored server keeps the replica while the lease for a lost shard holds the horizon.

**Cost.** A move frees its disk space after `minimum_history_ms`, and at most 15 s, instead of at the next checkpoint. Snapshots that are further apart than that can still lose a moved shard.

**Test.** `test_a_shard_is_restored_from_a_server_that_it_had_just_left` in `tests/faults/test_volume_snapshots.py`.

**Two failures of an older test.** `test_shards_that_have_left_all_their_servers_are_restored` failed once with this change and once without it, at load averages above 100. Its second page server had started
9.6 and 14 s after the first. A restarted server collects history after `read_lease_ms`, 10 s, and not after the 15 s that the manual stated, so the new holder's lease most likely came too late. That was
inferred from the logs' times. The manual is corrected. For three times that long after its start, a server now also leases the position of each move that it has replayed or read from its checkpoint.
