# A backup that was copied over the directories was not restored

**Found.** By a model tester of the operator's tools. The later commits returned without a message, and tables could be unreadable.

**Cause.** The copy leaves the newer log files in place, and the log nodes replayed them.

**Fix.** The flush mark durably lists a log file before its first write. So a later file with entries shows a mixed directory, and
so do two files with one sequence number, or a control file of an earlier release beside a flush mark of this one. The node then counts
as damaged. If its peers are intact, it recovers from them. Otherwise the log waits, and `sidedb status` and `cluster up` name the cause.

**Rejected.** Deleting the later files, which would complete the restore. If only the small files were replaced by mistake, that
would destroy acknowledged commits.

**Limit.** A log node that was not restored, or only in this way, still has the latest log, and its restored peers copy it.

**Test.** `tests/faults/test_mixed_directories.py`.
