# `**` loaded only one level of directories

**Found by.** A model tester of the operator's tools. Release 0.2.0 does the same.

**Symptom.** Of `d/a.csv`, `d/x/a.csv` and `d/x/y/a.csv`, `d/**/*.csv` loaded only the second, so `replace-table` deleted the other rows.

**Cause.** Each component of a pattern went to `fnmatch()`, for which `**` is `*`.

**Fix.** A component `**` matches any number of directories, and a file that one pattern matches twice is loaded once. `**` inside a name is refused,
because tools disagree on its meaning. Refusing every `**` would have broken the commands whose files are all on one level.

**Limit.** A shell may expand an unquoted `**` itself.

**Tests.** The `recursive` cases of `test_a_pattern_loads_exactly_the_committed_files_or_is_refused`.
