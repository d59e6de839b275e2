# Invalid procedures and triggers were accepted

**Found** by a model, in PostgreSQL's regression files. A `BEFORE` trigger's `WHEN` could read a generated column of `NEW`, which has no value at that time, so the trigger silently did not fire.
A procedure could be `STRICT`, or have parameters in an order that no `CALL` can supply. A dump with such an object did not restore into PostgreSQL.

**Cause.** These checks were missing.

**Fix.** They give PostgreSQL's errors. Objects that are already stored stay as they are.

**Not changed.** About 30 other statements of those files succeed only here, and do what they say. Refusing them would break programs for no gain, so `docs/compatibility.md` lists them, and `exclusions.toml` calls them documented.
About 400 further differences were the text of plans, which functions return since PL/pgSQL exists. A rule now covers those. Until then the run had 477 wrong results, among which nobody saw the real ones.

**Test.** `tests/sql/routine_signatures.sql`.
