# Wildcards loaded the uncommitted output of a job

**Found by.** A model tester. Release 0.2.0 has the same code.

**Symptom.** `out/*` also loaded the files of failed or running Spark tasks below `out/_temporary`.

**Cause.** Names that start with `_` were skipped below a directory, but not where a wildcard matched them.

**Fix.** A load is refused if it would read a file below such a directory that only a wildcard has matched. A shell may have expanded the wildcard, so a file below
`_temporary/NUMBER/` is always refused. Skipping those directories instead would silently drop the files of one such as `_unknown`, which used to be loaded.

**Limits.** Partial files with ordinary names, such as `a.csv.tmp`, and the `_started` and `_committed` markers of Databricks are not recognized.

**Tests.** The `job` and `staged` cases of `test_a_pattern_loads_exactly_the_committed_files_or_is_refused`.
