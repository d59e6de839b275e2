# Views of release 0.1.0 failed after the upgrade

Seen by model testers in two upgrades. A view is stored as text, and the binder had become stricter. One view that it
refused also made `pg_views` fail.

**Fix.** A stored view may mix collations again, because they all sort alike. The definition of any view is printed, even
if it cannot be bound. Reading such a view fails with `0A000` and the cause, and `CREATE OR REPLACE VIEW` corrects it. This
applies to a subquery's former column name `"?column?"`, `pg_typeof` of an array of rows, input of `aclitem`, and malformed
intervals. It also applies to a row as a JSON key, for which release 0.1.0 returned invalid JSON.

A model tester of the operator's tools found the same for `CHECK` constraints. One with mixed collations works again. One
with another of these expressions still rejects writes until it is dropped: with `0A000` and its name, or with `22023` for
the JSON key. Running it would need the old, wrong input and output functions.

**Tests.** Twelve such views were created with the executable of 0.1.0, and read after the upgrade.
`ViewsOfAnEarlierReleaseRunOrFailAlone` puts such definitions into a catalog. `tests/cluster/test_released_formats.py` opens
constraints that 0.1.0 stored, and has the expected failure.
