# An unmounted volume made replace-table delete rows

A model that read the code found it. With `--on-workers`, a loader whose import directory was absent or an empty mount point
contributed no files, and `replace-table` succeeded without their rows.

**Cause.** Nothing distinguished such a directory from one that has no input.

**Fix.** Each loader reports an import directory that does not exist, and any directory without entries that the search for a name
meets. `replace-table` then fails, and the other modes print a notice. An absolute name is checked only against its own
import directory.

**Failed attempt.** The first fix refused only a loader with none of its import directories. That left empty mount points,
and one missing directory of several.

A model tester of the operator's tools lost rows in the same way with an older cluster file, which lacked a loader's directory. The
driver now asks each loader for its directories.

It still trusted its own file for a loader that was down, and a model tester of that fix lost rows again. For such a loader it now asks
the running ones of the same host. One of them must give it its own directories, both in the file that it started with and in the
present one, because only the other loader may have been restarted after an edit. Otherwise `replace-table` exits with 75, and the
other modes print a notice. Requiring every loader would be simpler, but the releases promise that one of a group is enough.

**Costs and limits.** A paused loader delays the start of such a load by 2 s. A dead loader without import directories stops `replace-table`
unless its host has a running one like it. The loaders of one host are assumed to read the same cluster file.
A directory that is empty on purpose needs an entry, such as `.keep`, before `replace-table` runs. A mount point
with files below the mount looks mounted. Without `--on-workers`, every name must match a file, but an empty subdirectory is accepted.

**Tests.** `test_replace_table_fails_if_a_loader_lacks_its_import_directory` and
`test_replace_table_fails_if_one_of_several_volumes_may_be_unmounted`; `test_an_older_cluster_file_misses_no_import_directory`;
`test_replace_table_fails_if_only_a_dead_loader_knew_its_import_directory`.
