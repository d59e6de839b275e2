# An older executable overwrote the log's control file

**Found.** By a model tester of operations. After one start of 0.1.0 on upgraded directories, the log waited for
`accept-data-loss`.

**Cause.** The file had gained fields but kept its version, and a file that does not parse was treated as damaged.

**Fix.** `control` and `checkpoint` have version 2, at which earlier executables exit before they write. A file that has
a valid checksum but does not parse is refused and left as it is.

**Test.** `LogProofTest.DirectoryOfALaterReleaseIsRefusedUnchanged`.
