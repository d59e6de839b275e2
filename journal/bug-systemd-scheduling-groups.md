# Under systemd, bulk work competed with transactions as an equal

**Found.** As a lead, by a model that read the units; checked against `systemd.resource-control(5)` and the kernel's
`task_wants_autogroup()`.

**Cause.** Linux divides CPU time among scheduling groups first, so `SCHED_IDLE` yields only inside a group. With the CPU
controller enabled, each service is a group. Without it, each service's session is one, by automatic grouping.

**Fix.** The nodes run in `sidedb.slice`. Its `CPUWeight` makes it a group, which exempts it from automatic grouping, and
`DisableControllers=cpu` prevents groups below it.

**Test.** `test_the_systemd_units_are_valid` checks only the syntax. The units were not run under systemd.
