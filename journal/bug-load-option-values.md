# Loads misread empty and bracketed option values

A model tester of the operator's tools found these. All exited with 0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--since ''` overwrote newer commits, and `--label ''` applied twice | CLI11 takes an empty value for an absent option | It is refused, except for `--null` and `--ignore-column` |
| `--null= a.csv b.csv` did not load `a.csv` | CLI11 reads the next argument after `--name=` | Every command passes it an empty value instead |
| The file `[a,b]` loaded `a` and `b` | CLI11 splits a value in brackets | Every command escapes such values |
| Days and months in arrays were swapped | `--date-format` skipped arrays | It applies to each element |
| A format with minutes but no hour dropped the time | Only the hour was tested | The format is refused |
| A wrong `--encoding` with `--columns` emptied a table | The whole file was read as the header | A decoded input of one unterminated line is refused, unless it is ASCII |
| `%H:%m` changed the month, and `%M:%s` gave 1970 | `strptime()` keeps the last value of a field | The format is refused |

**Cost.** A script that passed an empty value for "no option" must leave the option out.

**Tests.** `tests/cluster/test_load_options.py`.
