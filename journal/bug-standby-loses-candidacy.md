# A working standby silently stopped being a candidate

**Found.** By a model tester of the core. A standby was added to the cluster file while the primary ran. After `node add` of a log
node it no longer took over, while `status --check` passed.

**Cause.** The first change records the standbys of the file that the primary has read at its start. Any other is `kJoining`, which
`status` did not show. So it also hid an interrupted `node add`.

**Fix.** After the first change, `sidedb node` adds the running standbys of its own file, through the usual two steps. The primary
cannot include them, because it does not know their addresses. `status` shows every `joining` node as a problem, which covers an
interrupted command, a command with an older file, and the first configuration after an accepted loss.

**Cost.** `status --check` fails while a log node or standby is being added.

**Test.** `test_status_shows_a_standby_that_cannot_take_over`.
