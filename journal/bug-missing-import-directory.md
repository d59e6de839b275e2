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
driver now asks each loader for its directories, and trusts its own file only for those that do not answer.

**Costs and limits.** A paused loader delays the start of such a load by 2 s.
A directory that is empty on purpose needs an entry, such as `.keep`, before `replace-table` runs. A mount point
with files below the mount looks mounted. Without `--on-workers`, every name must match a file, but an empty subdirectory is accepted.

**Tests.** `test_replace_table_fails_if_a_loader_lacks_its_import_directory` and
`test_replace_table_fails_if_one_of_several_volumes_may_be_unmounted`; `test_an_older_cluster_file_misses_no_import_directory`.
