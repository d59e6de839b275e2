# One loader with a full disk failed every load that spills

**Found by.** A model tester of scale. It also ended a refresh of 1.2 billion rows, when one of 40 hosts reached its reserve.

**Symptom.** With one of four loaders below `reserved_disk_bytes`, each run of a load exited with 75. With that loader stopped, the load succeeded.
`sidedb status --check` reported nothing.

**Cause.** The driver took a task's `kDiskFull` for the load's error, and a new run chose the same loaders.

**Fix.** `LoaderPool` gives a loader that has answered `kDiskFull` no further task of that load, and the task is repeated. The loader's map output stays in use.
The error is returned only when a task has no other candidate. This is in the one function that makes all calls, so it covers decoding, sampling, mapping,
sorting and constraint checks. The loaders of one host share its disk and are the only readers of its files. So if all readers of a text file are
full, each sends its splits to one substitute, chosen by a hash so that the output spreads over the other hosts. A node now reports its free space on request, and `status` lists those below their reserve among its problems.

**Left as it is.** A compressed or Parquet file still fails if all its readers are full, because decoding needs their disk. A loader whose spill directory is read-only already counted as failed
after each error; four loads beside one succeeded.

**Test.** `test_load_succeeds_beside_a_full_loader`, `test_another_loader_maps_the_file_of_a_full_loader` and `test_status_names_each_node_below_its_reserve`.

**A regression of that check.** It first covered every role. A log node on a disk of 400 MB, which the manual allows and an earlier reproduction uses, then never counted as healthy.
It now covers the three roles that obey the reserve.
