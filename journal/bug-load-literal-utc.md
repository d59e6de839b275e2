# A literal Z in --date-format was shifted by --time-zone

**Found by.** A model tester of the operator's tools. Release 0.2.0 does the same.

**Symptom.** With `--date-format %Y-%m-%dT%H:%M:%SZ --time-zone Asia/Tokyo`, `13:04:05Z` was stored as 04:04:05 UTC.

**Cause.** `strptime()` consumed the `Z` as plain text, so the value had no offset left.

**Fix.** A format that ends with `Z`, `UTC`, `GMT` or a zero offset gives the offset zero, unless more text follows in the value.

**Failed attempt.** The first fix compared all text after the last directive. A model tester of the fix showed that it missed `.000Z`.

[Other literal zones](bug-load-literal-zone.md) needed another fix.

**Tests.** The `literal` cases in `tests/cluster/test_load_options.py`.
