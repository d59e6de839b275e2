# A load of a Delta Lake directory included removed rows

**Found by.** A model tester, as a lead.

**Cause.** A directory stands for all files below it. Delta Lake keeps the files of deleted and replaced rows there, and only its
`_delta_log`, which the load skipped, tells which files are current.

**Fix.** A directory with a `_delta_log` is refused. Files that are named, also by a wildcard, are still loaded.

**Costs and limits.** A table that never had a row removed is refused too. [Subdirectories and other table formats](bug-load-table-subdirectory.md) needed another fix.

**Test.** `test_the_directory_of_a_delta_table_is_refused_but_its_files_are_not`.
