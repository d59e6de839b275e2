# An import directory with `[` in its path was skipped

**Found by.** A model tester of the operator's tools. Release 0.2.0 does the same.

**Symptom.** `--on-workers` ignored the import directory `feeds[eu]`, so `replace-table` exited with 0 and deleted its rows.

**Cause.** The directory's own name was taken for a wildcard. Its parent must not be listed, so nothing matched.

**Fix.** A name is literal if its parent cannot be listed. The later checks still exclude every path outside `import_directories`.

**Test.** `test_the_path_of_an_import_directory_is_not_a_pattern`.
