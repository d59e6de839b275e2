# A regular expression matched the Kelvin sign

**Found** by a model tester of SQL. `chr(8490) ~* 'k|x'` was true, and so was the same with `~ '[Kk]|x'`.

**Cause.** Apparently RE2 reads the class `[Kk]` as a letter without case, and folds that by the rules of Unicode when it merges alternatives. The fix confirms this; its
source was not read.

**Fix.** A class with `K` or `S` also gets NUL, which no text has, so it stays a class.

**Cost.** Not measured. RE2 may no longer search for such a letter as a literal prefix.

**Test.** The end of `tests/sql/character_rules.sql`.
