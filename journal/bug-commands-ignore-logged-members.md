# `switchover` and `url` knew only the cluster file

**Found.** By model testers of the core and of the manual. With the unchanged file, `switchover --to` refused an added standby, and
every switchover failed once that was the primary. `sidedb url` printed drained and removed gateways.

**Cause.** Each command had to read the members itself, and these two did not.

**Fix.** The code that opens `--cluster` reads them for every command. `serve`, `status` and `accept-data-loss` keep their own ways,
because they must work with a log that is recovering. If no log node is active, the file alone applies.

**Cost.** Three more round trips for each command, and about 2 s more while the log has no majority or no log node answers.

**Test.** `test_commands_read_the_members_from_the_log`.
