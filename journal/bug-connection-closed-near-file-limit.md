# Near the limit of open files, a connection was closed without `53300`

**Found** by CI, where `test_connection_beyond_the_descriptors_is_told_why` failed now and then. A model tester of known
failures made it repeatable with 12 page servers and 8 threads.

**Cause.** Two limits disagreed. A server refused clients by their count, which assumed that it has fewer than 128 descriptors
of its own. `accept()` closes every connection whose descriptor is in the last quarter. With 134 descriptors of its own, the
primary reached the second limit first.

**Fix.** The primary, scan workers and gateways also refuse a login when the lowest free descriptor is within a sixteenth of the
limit from the one at which `accept()` closes. The node's own descriptors can also grow after its clients have connected, so each listener
accepts a few connections beyond that limit, one for each 128 open files. A larger burst at that point is still closed without an error.

A rejected option was to count accepted sockets instead of using their numbers:
under a limit of 256, a page server would then run out of descriptors for its files.

**Cost.** An `open()` and a `close()` for each login.

**Test.** `test_connection_is_told_why_if_other_descriptors_have_taken_the_spare_ones`.
