# A missing import directory made replace-table delete rows

A model that read the code found it. With `--on-workers`, a loader whose import directory was absent contributed no
files, and `replace-table` succeeded without their rows.

Cause: A missing directory counted as empty.

Fix: `replace-table` fails if a loader has none of the directories to which a name applies. Other modes still accept
that, since only some machines may have a directory. An empty mount point, or one missing directory of several, still
counts as empty.

Test: `test_replace_table_fails_if_a_loader_lacks_its_import_directory`.
