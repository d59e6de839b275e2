# `backup start` without `--retention` shortened a longer retention

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** A provisioning script that repeats `backup start --to URL` set a retention of 30 days back to 7, and the older positions expired.

**Cause.** The option's default was sent for a running backup too.

**Fix.** The default applies only to a new backup.

**Cost.** None.

**Test.** `test_repeated_start_keeps_the_retention` in `tests/faults/test_archive_faults.py`.
