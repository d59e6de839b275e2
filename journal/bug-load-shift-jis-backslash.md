# `--encoding SJIS` turned NULLs into text

**Found by.** A model tester of an analyst's work.

**Cause.** iconv's Shift JIS reads the byte of a backslash as a yen sign, so `\N` became `¥N`.

**Fix.** `SJIS` and `Shift_JIS` select `CP932`, which keeps the backslash and the tilde, as PostgreSQL does. A file that means a yen sign by that byte now gets a backslash.

**Test.** The case `shift_jis_escapes` in `tests/cluster/test_load_options.py`.
