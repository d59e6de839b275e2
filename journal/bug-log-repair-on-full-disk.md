# A recovering log node never freed its full disk

**Found.** As a lead, by a model that read the code; reproduced on real processes. The node stayed `recovering`, also after
its peers had truncated the log.

**Cause.** A damaged node released no file until it had copied the log again, which needs twice the space. A node that
took a peer's checkpoint released only the files before its last write, and a restarted node had made none.

**Fix.** A damaged node releases the files before its checkpoint while all its peers are active and undamaged. The last
write is recovered from the files.

**Kept.** While a peer is down, such a node stays `recovering`, since its files may hold the only other copy of the entries
after the damage. It recovers by itself once that peer is back.

**Test.** `test_a_recovering_log_node_releases_the_files_that_fill_its_disk`.
