# Commands guessed at empty values, missing units and leading zeros

**Found by** a model tester of backups.

**Symptom.** `restore --table T --time ""` restored the latest position in place. `--retention 7` was 7 s and `1M` a minute, and deleted the
archive's history. `010d` was 8 days.

**Cause.** CLI11's defaults. Only `load` and two options of `restore` checked for an empty value.

**Fix.** `add_value_checks()` visits the options of all commands. It refuses empty values, except for `--null` and `--ignore-column`, and makes
integers decimal. A duration other than 0 needs a unit in lower case.

**Cost.** Scripts that pass a number of seconds to `--retention`, `--expires`, `--window` or `--hold` must add `s`.

**Test.** `tests/cluster/test_option_values.py`. `test_invalid_arguments_are_refused` of holds now expects this check's
message for an empty name, because the command refuses it before the catalog does.
