# `--force` for one refusal also discarded commits without a preview

**Found.** By reading. `accept-data-loss` shows what a return to the position before a lost load discards only after it has made
the log active. An operator who passed `--force` because of an earlier refusal had never seen that, and the same run did it.

**Fix.** A run that has changed the log or rewound a server, and may have needed `--force` for that, prints the preview and
refuses the return. The next run changes nothing in the earlier steps, and proceeds. "May have needed" is conservative: a page
server is absent, labels were lost, or an inexact replica was kept.

A first attempt without `--force` inside the command would be exact, but a refused attempt can flush memtables, which collects
the history that the forced one needs.

**Cost.** A second run of the command in those cases.

**Test.** `test_a_run_that_may_need_force_for_the_log_only_previews_the_return`. It uses an absent page server. No test has a real
refusal and a lost load together.
