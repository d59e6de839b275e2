# Files on several loaders lost their order

Found by a model tester of loads.
With `--on-workers`, `--duplicates last` kept the older record. Copies of a file in two import directories of one loader
were both loaded.

**Cause.** The listings of the loaders were concatenated, and only files of other loaders counted as copies.

**Fix.** The files of a pattern are ordered by the path that it matched, and copies are recognized within a loader too.

**Test:** `test_imported_files_are_ordered_by_name_and_copies_load_once` in `tests/cluster/test_load_options.py`.
