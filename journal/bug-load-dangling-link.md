# A load skipped a link without a target

Found by a model tester of loads.
A directory had a link into an unmounted volume. `replace-table` exited with 0 and deleted that file's rows.

**Cause.** Every missing file counted as no match of the pattern, also one that a directory listing had returned.

**Fix.** A link without a target fails the load, at any component of a pattern, locally and on loaders. So does a file that
vanishes during the listing.

**Test:** `test_a_link_without_a_target_fails_the_load` in `tests/cluster/test_load_options.py`.
