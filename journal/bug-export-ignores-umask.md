# Only the scan workers' user could read an export

**Found by** a model reviewer of the export code. Files below a `file://` URL had the mode 0600 under every umask.

**Cause.** `open_file()` had one mode, that of a node's private data.

**Fix.** Exports create their files with 0666, so the umask or a default ACL decides. A later `chmod` would have ignored the ACL. Backup archives stay
private.

**Test.** `test_exported_files_follow_the_umask`.
