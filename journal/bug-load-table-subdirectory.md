# A partition of a Delta Lake table was loaded with its removed rows

**Found by.** A model tester of [the earlier fix](bug-load-delta-directory.md).

**Cause.** That fix looked for `_delta_log` only in the named directory and below it.

**Fix.** The ancestors are checked too, up to a name that starts with `_`, whose files are not the table's. Iceberg, Hudi and Spark Structured Streaming
also list their current files in metadata, so their directories are refused as well.

**Limits.** Files that are named, also by `*`, are loaded, because that is how to load the current ones. Loaders do not look above their `import_directories`.
The tests imitate the formats' directory layouts; no table of the real writers was tried.

**Tests.** The `delta`, `hudi`, `iceberg` and `spark_streaming` cases of `test_a_pattern_loads_exactly_the_committed_files_or_is_refused`.
