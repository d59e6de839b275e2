# DDL of a large table ignored IntervalStyle

**Found by** a model, from reading, just after `iso_8601` was added. No release had it.

**Effect.** Above the size at which other nodes do the work, `ALTER ... TYPE text` stored intervals in the default style, and a `CHECK` on their text was validated in it.

**Cause.** Each request to another node lists the members of `TextOptions` one by one, and two missed the new one.

**Fix.** The validation request carries the style. Loaders do not get such a cast, as for rounded floats, so the primary converts the rows within its own limits.
One serializable form of `TextOptions` would prevent the next such bug.

**Test.** `tests/cluster/test_interval_style.py`.
