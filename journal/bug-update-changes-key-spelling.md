# An update load changed a key's spelling, but not what was computed from it

A table had the `citext` key `ab`, and an index on `(k::text)`. After `--mode update` with the key `AB`, the row had `AB`, and the index found it under neither text.
A generated column kept `ab`, and `CHECK (k::text = copy)` was not evaluated. So it was with the `numeric` keys `1.0` and `1.00`. Only the case of the CHECK was released.

**Cause.** The load stores the input's key cells, but assumed that a key never changes.

**Fix.** For key types whose equal values can differ, the constraint stage evaluates the checks that read the key. A load that would leave a generated column or an
index of the key unwritten is refused. A large `UPDATE` statement is not affected, because it reads its keys from the table.

Keeping the stored spelling would refuse fewer loads. It was not tried: values that are computed from the key and an updated column would still have the input's spelling.

**Test:** `test_update_with_another_spelling_of_the_key` in `tests/cluster/test_derived_values.py`.
