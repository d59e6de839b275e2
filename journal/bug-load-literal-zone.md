# A literal zone in --date-format was ignored

**Found by.** A model tester of [the fix for a literal Z](bug-load-literal-utc.md). Release 0.2.0 ignores these zones too.

**Symptom.** A format that ended in `+0900 UTC` gave times in UTC. A search for the same mistake showed that `--time-zone` also overrode `-05:30`,
`JST`, and a zone before the year, as in `%a %b %d %T +0000 %Y`.

**Cause.** `strptime()` skips literal text. The earlier fix looked only for a name of UTC at the end of the format.

**Fix.** All literal text is searched for offsets and for the names that the input function knows. An offset or a name of UTC is applied. Anything else must
agree with `--time-zone`, or the value is refused.

**Rejected.** Applying every abbreviation. `CST` with `--time-zone Asia/Shanghai` was read correctly, and would have become American time.

**Failed attempt.** A model tester of the fix showed that it applied only a part of `UTC+5.5`. Such spellings are now refused.

**Limits.** A word that the input function does not know, such as `WIB`, is plain text. `AST` with `Asia/Riyadh` is refused, because the zone database has no
abbreviation for that zone.

**Tests.** The `literal` cases in `tests/cluster/test_load_options.py`.
