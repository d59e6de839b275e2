# Commands exited with 0 although their output was lost

**Found.** By a model tester of the log, with `sidedb status` and `sidedb url` redirected to `/dev/full`.

**Cause.** Nothing checked the final flush of standard output.

**Fix.** Such a command prints an error and exits with 74. The code is a new one because 1 promises that a load is not visible, and
75 asks for a retry.

**Test.** `tests/cluster/test_command_output.py`.
