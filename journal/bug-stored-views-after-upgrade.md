# Views of release 0.1.0 failed after the upgrade

Seen by model testers in two upgrades. A view is stored as text, and the binder had become stricter. One view that it
refused also made `pg_views` fail.

**Fix.** A stored view may mix collations again, because they all sort alike. The definition of any view is printed, even
if it cannot be bound. Reading such a view fails with `0A000` and the cause, and `CREATE OR REPLACE VIEW` corrects it. This
applies to a subquery's former column name `"?column?"`, `pg_typeof` of an array of rows and input of `aclitem`.

A model tester of the operator's tools found the same for `CHECK` constraints, which then rejected every write. The binder
now knows whether a view, default or `CHECK` is new or stored. In a stored one:

- An interval literal that PostgreSQL's rules reject, such as `'1hr30min'`, is divided into fields as 0.1.0 did.
  A comparison of random spellings on both executables showed the same for dates and times, such as `'Jan. 31, 2024'`.
  A few spellings, such as `'1:30 0.5 days'`, are valid in both with different values. They keep the value of 0.2.0, which is
  PostgreSQL's, because the catalog does not record which release stored a definition.
- The same holds for constant `text` that is cast to such a type, also as a result of `CASE` or `COALESCE`, which a later model tester
  found. A new definition with such a constant is refused with `0A000`. The text of a column follows PostgreSQL's rules, because
  otherwise a new `CHECK` would accept what PostgreSQL rejects.
- A row as a JSON key stands for its JSON text. Release 0.1.0 did not escape that text, and so returned invalid JSON; it is
  escaped now. A new definition with such a key is refused with `0A000`, because it would otherwise run where PostgreSQL fails.

**Tests.** Twelve such views were created with the executable of 0.1.0, and read after the upgrade.
`ViewsOfAnEarlierReleaseRunOrFailAlone` and the two tests after it put such definitions into a catalog. `tests/cluster/test_released_formats.py` opens
constraints that 0.1.0 stored.
