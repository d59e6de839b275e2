# A backup that is copied over the directories is not restored

Found by a model tester of the operator's tools. **Still open.** The copy leaves the newer log files in place, and the log
nodes replay them. The later commits return, and tables can be unreadable.

**Possible fix.** A log file is listed in `flush-mark` before its first write, so a later file with entries shows a mixed
directory, which could count as damaged. That was written but not tested, and a false alarm would stop the log.

**Test.** `tests/faults/test_mixed_directories.py`, as an expected failure.
